# Sourced by scripts/test. Runs stages, keeps a log of each, and sums them up.
#
# A stage is a function `stage_NAME` of the script that sources this. It runs in a process of its own,
# as `SCRIPT --stage NAME`, so that it stops at its first error and can be ended if it hangs.
. scripts/cache.sh

all_stages() { declare -F | sed -n 's/^declare -f stage_//p'; }

minutes() { printf '%d:%02d' $(($1 / 60)) $(($1 % 60)); }

# Makes the folders for this run's logs and for its servers' files.
begin_run() {
    mkdir -p "$cache/logs"
    find "$cache/logs" -mindepth 1 -maxdepth 1 -mtime +7 -exec rm -rf {} +
    TEST_LOGS=$(mktemp -d "$cache/logs/$(date +%FT%H%M)-$(git rev-parse --short HEAD).XXX")
    export TEST_LOGS
    echo "Each stage's log is in $TEST_LOGS."

    # Dozens of servers run at once. On one disk each waits for the syncs of all, and a stall of a second
    # leaves writes unknown in tests that inject no fault. So their files are kept in memory, if there is
    # room. The audit runs alone, on the disk.
    local parent=${TEST_SCRATCH:-$(realpath -m "${CARGO_TARGET_DIR:-target}")}
    if [ -z "${TEST_SCRATCH:-}" ] && [ "$(df --output=avail -BG /dev/shm | tr -dc 0-9)" -ge 16 ]; then
        parent=/dev/shm
    fi
    mkdir -p "$parent"
    TEST_SCRATCH=$(mktemp -d "$parent/trellis.XXXX")
    export TEST_SCRATCH
    trap 'rm -rf "$TEST_SCRATCH"' EXIT
    trap 'touch "$TEST_LOGS/stopped"; cat "$TEST_LOGS"/*.pid 2>/dev/null | xargs -r kill; exit 130' INT TERM
}

# Runs one stage, and records how it ended. A failure does not stop the run.
run_stage() {
    local name=$1 began=$SECONDS status=0 verdict=passed cores
    local log=$TEST_LOGS/$name.log TIMEFORMAT='%0U %0S'
    [ ! -e "$TEST_LOGS/stopped" ] || return 0
    cores=$(nproc)
    # Bash has background jobs ignore Ctrl-C, and programs that tests interrupt would inherit that.
    env --default-signal=INT,QUIT timeout --kill-after 10 $((cores >= 16 ? 25 : 400 / cores))m \
        "$script" --stage "$name" </dev/null >"$log" 2>&1 &
    echo $! >"$TEST_LOGS/$name.pid"
    { time wait $! || status=$?; } 2>"$TEST_LOGS/$name.cpu"
    local user system
    read -r user system < <(tail -n 1 "$TEST_LOGS/$name.cpu")
    rm "$TEST_LOGS/$name".{pid,cpu}
    [ $status = 0 ] || verdict=FAILED
    [ $status != 124 ] || echo "FAILED by running out of time" >>"$log"
    printf '%-6s %-18s began at %5s, took %5s, CPU %6s\n' $verdict "$name" "$(minutes $began)" \
        "$(minutes $((SECONDS - began)))" "$(minutes $((user + system)))" | tee "$TEST_LOGS/$name.result"
}

in_turn() {
    local name
    for name; do run_stage "$name"; done
}

# Each argument is a lane: the names of stages that run in turn. On a small machine so do the lanes,
# since tests of real servers have deadlines.
side_by_side() {
    local lane lanes=()
    for lane; do
        if [ "$(nproc)" -ge 16 ]; then
            in_turn $lane &
            lanes+=($!)
        else
            in_turn $lane
        fi
    done
    for lane in "${lanes[@]}"; do wait "$lane" || true; done
}

# The names of the tests that a log says have failed, in the forms of nextest, libtest, pytest and Go.
failed_tests() {
    sed -nE -e 's/^ +(FAIL|TIMEOUT|ABORT|SIG[A-Z]+) \[ *[0-9.]+s\] (\([^)]*\) )?//p' \
        -e 's/^test (.*) \.\.\. FAILED$/\1/p' -e 's/^(FAILED|ERROR|--- FAIL:) +//p' "$1" | cut -c-200 | sort -u
}

count_passed_tests() {
    cat "$TEST_LOGS"/*.log | { grep -aoP '^( +Summary \[|test result: |=+ |\w+: (?=\d+ tests)).*?\K\d+(?=( tests)? passed)' || true; } |
        awk '{ sum += $1 } END { print sum + 0 }'
}

# Prints the end of each failed stage's log, every stage's time, and every failed test. Fails unless
# all of these stages have passed.
sum_up() {
    local name names failed=() failures=()
    for name; do grep -qs ^passed "$TEST_LOGS/$name.result" || failed+=("$name"); done
    for name in "${failed[@]}"; do
        touch "$TEST_LOGS/$name.log"
        printf '\n--- The end of %s\n' "$TEST_LOGS/$name.log"
        tail -n 60 "$TEST_LOGS/$name.log" | cut -c-400
        mapfile -t names < <(failed_tests "$TEST_LOGS/$name.log")
        [ ${#names[@]} -gt 0 ] || names=("see its log")
        failures+=("${names[@]/#/$name: }")
    done
    if [ ${#failed[@]} -gt 0 ]; then
        (cd "$TEST_SCRATCH" && find . -name '*.log' -print0 | tar --null -T - -czf "$TEST_LOGS/servers.tar.gz") || true
    fi
    {
        printf '\n--- %s in all, on %d cores. The logs are in %s.\n' "$(minutes $SECONDS)" "$(nproc)" "$TEST_LOGS"
        for name; do cat "$TEST_LOGS/$name.result" 2>/dev/null || true; done | sort --key 5b,5V --stable
        for name in "${failures[@]}"; do echo "FAILED $name"; done
        echo "$(count_passed_tests) passed, ${#failures[@]} failed"
    } | tee "$TEST_LOGS/summary.txt"
    [ ${#failed[@]} = 0 ]
}
