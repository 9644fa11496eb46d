# Builds programs from this repository's history, for the scripts that upgrade a fleet.
#
# The cases that begin on 0.2.0 need `build_commit $RELEASE_0_2_0 released tidewatch`.
# PROFILE=dev builds them as the tests' are built, which is quicker.

RELEASE_0_2_0=749c493a024221855a55695f4637884a74d5208e
RELEASE_0_3_0=4959347af498f4f284361cf4a16e98d06d47c35b

profile=${PROFILE:-release}
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
programs=$target/upgrade

# build TARGET NAME PACKAGE...: leaves the programs in $programs/NAME.
build() {
  local from=$1/${profile/dev/debug} to=$programs/$2 package packages=()
  for package in "${@:3}"; do packages+=(--package "$package"); done
  cargo build --locked --profile "$profile" --target-dir "$1" "${packages[@]}"
  rm -rf "$to"
  for package in "${@:3}"; do install -D --strip -t "$to" "$from/$package"; done
}

# build_here NAME PACKAGE...
build_here() { build "$target" "$@"; }

# build_commit COMMIT NAME PACKAGE...: also leaves its files in $programs/source.
build_commit() {
  git cat-file -e "$1" || { echo "This needs a clone with its whole history." >&2; exit 1; }
  rm -rf "$programs/source"
  mkdir -p "$programs/source"
  # Cargo goes by the files' times, so they are dated now, and built apart from today's code.
  git archive "$1" | tar -xm -C "$programs/source"
  (cd "$programs/source" && build "${EARLIER_TARGET_DIR:-$programs/target}" "${@:2}")
}
