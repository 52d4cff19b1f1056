# Sourced by the other scripts. Keeps what is slow to make, and does not depend on the working tree,
# in one folder that every clone shares. It is safe to delete that folder between runs.
cache=${XDG_CACHE_HOME:-$HOME/.cache}/trellis

# cached NAME KEY COMMAND...
#
# Prints the path of a folder that COMMAND has filled. The command runs in that folder, and only if it
# has not yet succeeded with this KEY, which must hold everything that the result depends on.
# Of several callers one runs it, and the others wait.
cached() {
    local folder
    folder=$cache/$1-$(sha256sum <<<"$2" | cut -c-12)
    mkdir -p "$cache"
    [ -e "$folder/.complete" ] || (
        exec 9>"$folder.lock"
        flock 9 || exit
        [ ! -e "$folder/.complete" ] || exit 0
        rm -rf "$folder" && mkdir "$folder" && cd "$folder" && "${@:3}" >&2 9>&- && touch .complete
    ) || return
    echo "$folder"
}

# cargo_tool CRATE@VERSION [FLAG...]
#
# Prints the folder that has a crate's programs. They are not optimised, since they run only briefly.
cargo_tool() {
    local folder
    folder=$(cached "${1%@*}" "$*" cargo install --quiet --debug --locked --root . --target-dir build "$@") || return
    rm -rf "$folder/build"
    echo "$folder/bin"
}

# python_tools REQUIREMENTS
#
# Prints the folder of programs of a Python environment. It has these requirements and those of the
# client, but not the client itself, which differs between clones: put that on PYTHONPATH.
python_tools() {
    local folder key
    key=$(python3 -c 'import sys; print(sys.base_prefix, sys.version)' && cat "$1" clients/python/pyproject.toml)
    folder=$(cached python "$key" install_python_tools "$PWD/$1" "$PWD/clients/python") || return
    echo "$folder/bin"
}

install_python_tools() {
    python3 -m venv . &&
        bin/pip install --quiet --disable-pip-version-check --requirement "$1" "$2[examples]" &&
        bin/pip uninstall --quiet --yes trellis-client
}

# Other projects' crates, as compiled in a target folder. Cargo checks each against its version, its
# features and the compiler before it uses it. Trellis's own crates are never kept, since Cargo would
# judge those only by the times of their files.
compiled_dependencies() { echo "$cache/dependencies-$(rustc -vV | sha256sum | cut -c-12).tar"; }

# restore_dependencies TARGET
restore_dependencies() {
    local archive
    archive=$(compiled_dependencies)
    mkdir "$1"
    [ ! -e "$archive" ] || tar --extract --file "$archive" --directory "$1" || { rm -r "$1" && mkdir "$1"; }
}

# keep_dependencies TARGET
keep_dependencies() {
    local archive files
    archive=$(compiled_dependencies)
    files=$(cd "$1" && find . \( -name 'trellis*' -o -name 'libtrellis*' -o -name incremental \) -prune -o -type f \
        \( -path '*/.fingerprint/*' -o -path '*/build/*' -o -regex '.*/deps/.*\.\(rlib\|rmeta\|so\)' \) -print | sort)
    [ ! -e "$archive" ] || [ "$files" != "$(tar --list --file "$archive")" ] || return 0
    if tar --create --format posix --hard-dereference --file "$archive.$$" --directory "$1" --files-from - <<<"$files"; then
        mv "$archive.$$" "$archive"
    else
        rm -f "$archive.$$"
    fi
}
