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
