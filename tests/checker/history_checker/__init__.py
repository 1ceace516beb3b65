"""A black-box history checker for spantree clusters. See docs/testing.md."""
