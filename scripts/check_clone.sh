#!/usr/bin/env bash
# Clones a repository, builds it and runs the demo, which verifies its answers. With ccache, a
# commit that has been built elsewhere on this machine is not compiled again.
# Usage: check_clone.sh URL [MAKE_VARIABLE=VALUE...]
set -euo pipefail

directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
git clone --quiet --depth 1 -- "${1:?usage: $0 URL [MAKE_VARIABLE=VALUE...]}" "$directory"
make -C "$directory" demo "${@:2}"
