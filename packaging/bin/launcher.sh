# Shell functions shared by the checkout's ./vadelma and the package's bin/vadelma.

# Exports JAVA_HOME for the first JDK of version 25, or exits with installation advice.
find_jdk() {
  local candidate path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/*jdk* \
    /opt/java/* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $candidate/bin/java ]] && grep -qs '^JAVA_VERSION="25[."]' "$candidate/release"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<'ADVICE'
vadelma: JDK 25 was not found in JAVA_HOME, on PATH or under /usr/lib/jvm. Install it:
  Debian 13, Ubuntu:  sudo apt-get install openjdk-25-jdk-headless
  Fedora, RHEL:       sudo dnf install java-25-openjdk-devel
  other systems:      unpack Temurin 25 (https://adoptium.net) and set JAVA_HOME to its directory
ADVICE
  exit 2
}

# run_vadelma LIBRARY_DIRECTORY OPTIONS_DIRECTORY ARGUMENT... replaces the shell with the program
# that the arguments select. LIBRARY_DIRECTORY/vadelma-PROGRAM.txt lists the jars of its class path.
run_vadelma() {
  local library_directory=$1 options_directory=$2 options extra_options scheduler=()
  shift 2
  local command=${1:-} program=cli main_class=cli.VadelmaCommand jars
  case $command in
    gateway | provider)
      if [[ $# == 2 && $2 != -* || $# == 3 && $2 == -- ]]; then
        program=$command main_class=$command.${command^}Main
        set -- "${@: -1}"
        echo "vadelma: starting the $command; it first touches its whole heap, which can take a minute" >&2
      else
        # The command line prints the help text or the usage error.
        command=help
      fi
      ;;
    bench | verify)
      program=tools main_class=tools.ToolsMain
      ;;
  esac
  IFS=: read -ra jars <"$library_directory/vadelma-$program.txt"
  local class_path
  printf -v class_path '%s:' "${jars[@]/#/"$library_directory/"}"
  # A node's heap starts at its maximum, because the page faults of a growing heap stall requests.
  local fixed_heap=(-XX:InitialRAMPercentage=100 -XX:MaxHeapFreeRatio=100 -XX:+AlwaysPreTouch)
  case $command in
    gateway)
      options=("@$options_directory/gateway.jvm" "${fixed_heap[@]}")
      read -ra extra_options <<<"${VADELMA_GATEWAY_OPTS:-}"
      # Under SCHED_BATCH a woken thread does not preempt its waker, which lowers the tail latency.
      if chrt --batch 0 true 2>/dev/null; then
        scheduler=(chrt --batch 0)
      fi
      ;;
    provider)
      options=("@$options_directory/provider.jvm" "${fixed_heap[@]}")
      read -ra extra_options <<<"${VADELMA_PROVIDER_OPTS:-}"
      ;;
    bench)
      # A pause of the generator would count as latency, and so would the faults of a growing heap.
      options=(-XX:+UseZGC -XX:-ZUncommit -Xms2g -XX:SoftMaxHeapSize=2g -XX:+AlwaysPreTouch)
      read -ra extra_options <<<"${VADELMA_OPTS:-}"
      ;;
    import | export | restore | unreadable | verify | recover | keys | audit)
      # A small young generation is reused, so it causes neither long pauses nor page faults.
      options=(-XX:+UseG1GC -XX:MaxGCPauseMillis=5 -XX:+UseTransparentHugePages)
      read -ra extra_options <<<"${VADELMA_OPTS:-}"
      ;;
    upgrade | cluster)
      # A conversion encrypts whole shards, which needs the optimizing compiler's AES instructions.
      options=(-XX:+UseG1GC -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders)
      [[ $command == cluster ]] || options+=(-XX:MaxRAMPercentage=55)
      read -ra extra_options <<<"${VADELMA_OPTS:-}"
      ;;
    *)
      # These commands end before the optimizing compiler pays for itself.
      options=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1)
      read -ra extra_options <<<"${VADELMA_OPTS:-}"
      ;;
  esac
  if [[ $command =~ ^(put|get|delete|status|safe-to-stop)$ ]]; then
    # One compiler thread saves a quarter of the CPU time on a machine with many cores.
    options+=(-XX:CICompilerCount=1)
  fi
  if [[ $command == import ]]; then
    # The heap grows only as needed. The versions of 60 million ids need a limit of 8 GiB.
    options+=(-XX:MaxRAMPercentage=55)
  fi
  if [[ ! $command =~ ^(gateway|provider)$ ]]; then
    # ExitOnOutOfMemoryError exits with 3, which means that a record is absent. SIGKILL gives 137.
    options+=('-XX:OnOutOfMemoryError=kill -KILL %p')
  fi
  # The JVM would reuse a closed descriptor 0 for its own files. Reads of this one fail with EBADF.
  { true 3<&0; } 2>/dev/null || exec 0>/dev/null
  # Files that libraries and the JVM create, such as Raft logs and crash reports, hold secrets too.
  umask 077
  # The JVM decodes arguments and file names in the locale's encoding, and ids are UTF-8.
  LC_ALL=C.UTF-8 exec "${scheduler[@]}" "$JAVA_HOME/bin/java" "@$options_directory/common.jvm" \
    "${options[@]}" "${extra_options[@]}" "-Dvadelma.libraryListDirectory=$library_directory" \
    -cp "${class_path%:}" "com.vadelma.vault.$main_class" "$@"
}
