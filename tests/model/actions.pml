/* The steps of a model that has a global `choice`. The verifier prints only in a counterexample. */

#define CHOOSE_VALUE(maximum) choice = maximum; do :: choice > 0 -> choice-- :: break od; skip
#define RUN_ACTION(guard, action) \
  d_step { \
    if \
    :: guard -> printf("step: node=%d choice=%d ", _pid, choice); printf(#action); printf("\n"); action \
    :: else \
    fi; \
    choice = 0 \
  }
