root: true
extends: eslint:recommended
env: { browser: true, es6: true }
# Newer than this ESLint's lists.
globals: { BigInt: readonly, TextDecoderStream: readonly }
parserOptions: { ecmaVersion: 2020, sourceType: module }
rules:
  eqeqeq: error
  no-eval: error
  no-shadow: error
  no-var: error
  prefer-const: error
  no-restricted-properties:
    [error, { property: innerHTML }, { property: outerHTML }, { property: insertAdjacentHTML }]

  # Formatting, which `make format` applies.
  array-bracket-spacing: error
  arrow-parens: error
  arrow-spacing: error
  brace-style: error
  comma-dangle: [error, always-multiline]
  comma-spacing: error
  eol-last: error
  indent: [error, 2]
  key-spacing: error
  keyword-spacing: error
  max-len: [error, 100]
  no-multi-spaces: error
  no-multiple-empty-lines: [error, { max: 1 }]
  no-trailing-spaces: error
  object-curly-spacing: [error, always]
  quotes: error
  semi: error
  space-before-blocks: error
  space-in-parens: error
  space-infix-ops: error
