# shellcheck shell=bash
# Shared by the scripts in bin, which set nyala_home first.

fail() {
  echo "error: $*" >&2
  exit 1
}

is_jdk_25() {
  [[ -x $1/bin/java ]] && grep -qs '^JAVA_VERSION="25[."]' "$1/release"
}

# Exports JAVA_HOME as a JDK 25. In a checkout on a machine that has none, it installs one from conda-forge.
find_jdk() {
  local candidate path_java
  path_java=$(command -v java || true)
  path_java=${path_java:+$(readlink -f "$path_java")}
  local installed_jdk=${nyala_home:?}/.build/jdk/lib/jvm
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home "$installed_jdk"; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  if [[ -f $nyala_home/pom.xml ]] && command -v micromamba >/dev/null; then
    echo "Installing JDK 25 into $nyala_home/.build/jdk" >&2
    micromamba create --quiet --yes --prefix "$nyala_home/.build/jdk" --channel conda-forge openjdk=25 >&2
    export JAVA_HOME=$installed_jdk
    return
  fi
  fail "Nyala needs JDK 25. Install it, or set JAVA_HOME to it."
}

# Prints the value of the JVM's flag $1 for a worker. The JVM knows the memory limit of its cgroup, unlike getconf.
read_heap_flag() {
  local option options=() size_options=()
  read -r -a options <<<"${NYALA_JAVA_OPTS:-}"
  for option in ${options[@]+"${options[@]}"}; do
    [[ ! $option =~ ^-(Xmx|XX:(MaxRAM|MaxHeapSize|.UseContainerSupport)) ]] || size_options+=("$option")
  done
  "$JAVA_HOME/bin/java" -XX:MaxRAMPercentage=60 ${size_options[@]+"${size_options[@]}"} -XX:+PrintFlagsFinal -version 2>/dev/null |
    awk -v name="$1" '$2 == name { print $4; found = 1 } END { exit !found }' ||
    fail "the JVM does not start with the memory options of NYALA_JAVA_OPTS: ${size_options[*]-}"
}

count_processors() {
  nproc 2>/dev/null || getconf _NPROCESSORS_ONLN
}

# Prints the MiB of a worker's heap if it is too large for compressed references, and otherwise 0. See journal/large-workers.md.
compute_large_heap_mib() {
  local heap_bytes heap_mib max_compressed_mib=$((31 * 1024))
  heap_bytes=$(read_heap_flag MaxHeapSize) || exit
  heap_mib=$((heap_bytes >> 20))
  if [[ ! ${NYALA_JAVA_OPTS:-} =~ -Xmx|MaxHeapSize ]]; then
    # Twice the most that WorkerCapacity gives to queries. A small excess would be lost to the longer references.
    local max_useful_mib=$((3072 * $(count_processors)))
    heap_mib=$((heap_mib < max_useful_mib ? heap_mib : max_useful_mib))
    max_compressed_mib=$((40 * 1024))
  fi
  echo $((heap_mib > max_compressed_mib ? heap_mib : 0))
}

# Installs the Debian packages among the arguments that are missing.
install_debian_packages() {
  local package missing=() as_root=()
  command -v apt-get >/dev/null || fail "install the equivalents of these Debian packages: $*"
  for package in "$@"; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  ((EUID == 0)) || as_root=(sudo)
  echo "Installing ${missing[*]}" >&2
  "${as_root[@]}" apt-get update -qq >&2
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes --no-install-recommends "${missing[@]}" >&2
}

require_maven() {
  command -v mvn >/dev/null || install_debian_packages maven
}

# Deletes the output of each module whose .proto files have changed, since protoc leaves the sources of removed messages.
delete_stale_outputs() {
  local generated_directory module
  for generated_directory in "$nyala_home"/*/*/target/generated-sources/protobuf/io; do
    module=${generated_directory%/target/*}
    if [[ -n $(find "$module/src/main" -name '*.proto' -newer "$generated_directory" 2>/dev/null) ]]; then
      rm -rf "$module/target"
    fi
  done
}

# Sets build_directory to the argument, or else to the up-to-date build, and sets its class_path and aot_cache.
# shellcheck disable=SC2034,SC2120
find_build() {
  build_directory=${1:-$nyala_home}
  if [[ -f $build_directory/pom.xml ]]; then
    "$nyala_home/bin/build"
    build_directory=$(cd "$nyala_home/.build/current" && pwd -P)
  fi
  local LC_ALL=C
  local jars=("$build_directory"/lib/*.jar)
  class_path=$(IFS=: && echo "${jars[*]}")
  # The JVM accepts a cache only with the same JDK, options, and sizes and times of the jars.
  aot_cache=$build_directory/cache-$({
    cat "$JAVA_HOME/release" "$nyala_home/bin/jvm.options"
    wc -c "${jars[@]}"
    date -r "${jars[0]}" +%s
  } | cksum | tr ' ' -).aot
}
