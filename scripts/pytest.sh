# Sourced by the scripts that test a release build from Python.
. scripts/cache.sh

target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
export PYTHONPATH=$PWD/clients/python/src

# Builds the program, unless TRELLIS names one.
find_trellis() {
    if [ -z "${TRELLIS:-}" ]; then
        cargo build --release --locked -p trellis
        TRELLIS=$target/release/trellis
    fi
    TRELLIS=$(realpath "$TRELLIS")
    export TRELLIS
}

# run_pytest TOOLS NAME ARGUMENT...
#
# Each test is named as it starts, so that the log of a run that hangs shows which test did.
run_pytest() {
    local scratch
    mkdir -p "$target"
    scratch=$(mktemp -d "${TEST_SCRATCH:-$target}/$2.XXXX")
    "$1/pytest" --verbose --durations 15 -p no:cacheprovider --basetemp "$scratch" "${@:3}"
    rm -rf "$scratch"
}
