# shellcheck shell=bash
# Functions that bin/tidemark and bin/test share.

project_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
build_directory=$project_directory/cli/target
readonly REQUIRED_JAVA_VERSION=25

exit_with_error() {
  echo "tidemark: $*" >&2
  exit 1
}

# Exports JAVA_HOME for the first installation of the required version or a newer one.
find_jdk() {
  local candidate version java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    [[ -x $candidate/bin/java && -f $candidate/release ]] || continue
    version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release")
    if ((${version:-0} >= REQUIRED_JAVA_VERSION)); then
      export JAVA_HOME=$candidate
      return
    fi
  done
  exit_with_error "no JDK $REQUIRED_JAVA_VERSION found. Install one (https://adoptium.net), or set JAVA_HOME to it."
}

require_maven() {
  command -v mvn >/dev/null ||
    exit_with_error "the build needs Maven. Install it, for example with 'apt-get install maven' or 'brew install maven'."
}

# Prints a checksum of the sources and of the jars built from them. Unlike a timestamp, it survives a copy.
compute_build_checksum() (
  cd "$project_directory" || exit
  {
    find pom.xml ./*/pom.xml ./*/src/main cli/target/tidemark-cli.jar cli/target/lib/tidemark-* -type f \
      -exec cksum {} + 2>/dev/null || true
  } | LC_ALL=C sort | cksum
)

is_build_current() {
  [[ $(compute_build_checksum) == "$(cat "$build_directory/build.checksum" 2>/dev/null)" ]]
}

record_build_checksum() {
  compute_build_checksum >"$build_directory/build.checksum"
}

# Holds the build lock on file descriptor 9 until the calling shell exits. Without flock(1) there is no lock.
acquire_build_lock() {
  mkdir -p "$project_directory/.cache"
  exec 9>"$project_directory/.cache/build.lock"
  if command -v flock >/dev/null; then
    flock 9
  fi
}
