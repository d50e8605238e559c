# shellcheck shell=bash
# Sourced. Lists the jobs of ./test, one name a line. A name is MODULE:CLASS[#METHOD], check:NAME
# (see `check`) or planted:NAME.

# Each method of these is a job. They are long, and their methods share nothing.
split='DrillIT|KeysIT|ReshapeIT|RestoredSinkIT|RunbookIT|ArchiveIT|OffsiteLogIT|RollingUpgradeIT'

# These never wait for the real clock, so they can run on whatever CPU the others leave.
# shellcheck disable=SC2034 # It is for ./test.
timeless='^(api|core|job|lineage|lab/promises|lab/simulator|lab/joined|planted):|SimulationTest$|^check:(models|.*-lint|short-simulation)$'

# ./test quick leaves these out.
slow='IT$|SimulationTest$|:CopyTest$'

# Lists the classes whose names match an extended regular expression. The benchmarks have a build
# of their own, which check:java-lint runs with its tests.
classes() {
  find {.,lab}/*/src/test/java -name '*.java' -not -path 'lab/benchmarks/*' |
    sed -E 's#^(\./)?(.*)/src/test/java/.*/(.*)\.java#\2:\3#' | grep -E ":($1)\$" | sort
}

# Each check is listed unless a program that it needs is missing.
checks() {
  local check
  for check in "$@"; do
    [[ " $MISSING_TAGS " == *" ${check#*/} "* ]] || echo "check:${check%/*}"
  done
}

lint_jobs() { checks java-lint/build shell-lint/shellcheck python-lint/flake8 console-lint/node; }

every_job() {
  local class
  lint_jobs
  checks models/spin outside/node
  basename -s .patch lab/planted/*.patch | sed 's/^/planted:/'
  classes '.*(Test|IT)' | grep -vE ":($split)\$"
  for class in $(classes "$split"); do
    # If its methods cannot be listed, running the class shows why.
    lab/runner/junit "$class" --list-methods | sort -u | sed "s|^|$class#|" | grep . || echo "$class"
  done
}

quick_jobs() {
  lint_jobs
  echo check:short-simulation
  classes '.*Test' | grep -vE "$slow"
}

named_jobs() {
  local name
  for name in "$@"; do
    if [[ $name == *:* ]]; then
      echo "$name"
    elif ! classes "${name%#*}" | sed "s|\$|${name#"${name%#*}"}|" | grep .; then
      echo "test: there is no test class named ${name%#*}" >&2
      return 1
    fi
  done
}

# Sorts jobs by the seconds in `durations`. A process test that is not listed may be long.
longest_first() {
  awk 'FILENAME != "-" { seconds[$2] = $1; next }
    { print ($1 in seconds ? seconds[$1] : $1 ~ /IT(#|$)/ ? 150 : 0), $1 }' lab/runner/durations - |
    sort -k1,1nr -k2,2 -u | cut -d' ' -f2
}
