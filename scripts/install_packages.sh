#!/usr/bin/env bash
# Installs the Debian 12 or 13 packages that are missing. Usage: install_packages.sh build|test|fuzz
set -euo pipefail

packages=(
  ccache cmake dpkg-dev file g++ mold ninja-build openssl protobuf-compiler python3
  libbenchmark-dev libcli11-dev
  libfmt-dev libgmock-dev libgtest-dev libprotobuf-dev libspdlog-dev libssl-dev libxxhash-dev
  libpq-dev libtomlplusplus-dev libutf8proc-dev zlib1g-dev
)
if grep --quiet --line-regexp VERSION_CODENAME=bookworm /etc/os-release; then
  packages+=(libboost{,-json,-url}1.81-dev) # The default of Debian 12 is 1.74.
else
  packages+=(libboost{,-json,-url}-dev libzstd-dev)
fi
case "${1:-}" in
  build) ;;
  fuzz) packages+=(clang-22 libclang-rt-22-dev) ;;
  test)
    packages+=(
      chromium chromium-driver eslint node-js-yaml python3-jsonschema python3-selenium python3-yaml
      btrfs-progs curl e2fsprogs iproute2 postgresql postgresql-postgis procps qemu-user spin
      systemd xfsprogs
      black clang-format-22 clang-tidy-22 flake8 git mypy python3-networkx python3-pytest
      python3-build python3-pandas python3-pytest-xdist python3-setuptools python3-pip python3-wheel
    )
    ;;
  *)
    echo "usage: $0 build|test|fuzz" >&2
    exit 2
    ;;
esac

missing_packages=()
for package in "${packages[@]}"; do
  if [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>&1) != installed ]]; then
    missing_packages+=("$package")
  fi
done
as_root=()
((EUID == 0)) || as_root=(sudo)
apt_get=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get --yes --quiet
  -o DPkg::Lock::Timeout=300)
if ((${#missing_packages[@]} > 0)); then (
  echo "Installing ${missing_packages[*]}"
  "${apt_get[@]}" update
  if [[ " ${missing_packages[*]} " == *" postgresql "* ]]; then
    # The tests start their own servers, so the package must not create and start one.
    settings_file=/etc/postgresql-common/createcluster.d/spantree-tests.conf
    echo 'create_main_cluster = false' | "${as_root[@]}" install -D -m 644 /dev/stdin $settings_file
    trap '"${as_root[@]}" rm $settings_file' EXIT
  fi
  "${apt_get[@]}" install --no-install-recommends "${missing_packages[@]}"
) fi

# Installing the package prometheus would start a server, so only promtool is extracted from it.
promtool=$(dirname "$0")/../build/tools/promtool
if [[ $1 == test && ! -x $promtool ]]; then
  directory=$(mktemp --directory)
  trap 'rm -rf "$directory"' EXIT
  "${apt_get[@]}" update
  (cd "$directory" && apt-get download prometheus && dpkg-deb --extract ./*.deb .)
  install -D "$directory/usr/bin/promtool" "$promtool"
fi
