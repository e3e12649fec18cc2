# shellcheck shell=bash
# Sourced by the other scripts. Changes to the root of the repository.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
# Lets checkouts in different directories share compiled objects.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1

# Runs a command while it holds the lock $1, because scripts/test runs stages concurrently.
run_exclusively() {
  mkdir -p build
  flock --close "build/$1.lock" "${@:2}"
}

# Installs those of the named Debian packages that are missing.
install_packages() {
  local package missing=() apt=(env DEBIAN_FRONTEND=noninteractive apt-get -q)
  for package in "$@"; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
      missing+=("$package")
    fi
  done
  ((${#missing[@]} > 0)) || return 0
  echo "Installing Debian packages: ${missing[*]}" >&2
  ((EUID == 0)) || apt=(sudo "${apt[@]}")
  run_exclusively apt "${apt[@]}" update >&2
  run_exclusively apt "${apt[@]}" install -y --no-install-recommends "${missing[@]}" >&2
}

# Installs Go, and makes it use only the libraries that Debian packages.
prepare_go() {
  install_packages gcc golang-etcd-server-dev golang-go libc6-dev
  export GO111MODULE=off GOPATH=/usr/share/gocode
}

# Prints JOBS if it is set, and otherwise one job per core and per $1 MiB of available memory,
# by default as much as a compiler needs. CONCURRENT_STAGE_COUNT callers share that memory.
# shellcheck disable=SC2120
get_job_count() {
  local job_memory_mib=${1:-1536} memory_bytes cgroup_limit job_count
  memory_bytes=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) * 1024))
  cgroup_limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || echo max)
  if [[ $cgroup_limit != max ]] && ((cgroup_limit < memory_bytes)); then
    memory_bytes=$cgroup_limit
  fi
  job_count=$((memory_bytes / (job_memory_mib << 20) / ${CONCURRENT_STAGE_COUNT:-1}))
  job_count=$((job_count < $(nproc) ? job_count : $(nproc)))
  echo "${JOBS:-$((job_count > 0 ? job_count : 1))}"
}
