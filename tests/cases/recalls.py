"""History comes back to a disk that gave it up. It is run as restores.py is."""

import os
import sys

import restores
import streams
from streams import until, within


def history_that_its_author_gave_up_outlasts_its_keepers_copies(site: restores.Site) -> tuple[bool, str]:
    """K3. Every copy goes once the author has had room for a while, as it would if each keeper's disk filled."""
    restores.on_small_disks(site, 160)
    saved, _ = streams.write_readings(site, "p001/rpm", 100, 0.1)
    history = site.folder("p001") / "data/observed-history"

    def held() -> set[str]:
        return {it.stem for it in history.iterdir() if it.suffix in (".log", ".own")}

    until("a full segment", lambda: len(held()) > 1)
    restores.await_sharing(site)
    copies = [it for name in site.nodes for it in site.folder(name).glob("data/observed-history/*.from-0")]
    names = {it.stem for it in copies} & held()
    ballast = site.dir / "disk-p001/ballast"
    with open(ballast, "wb") as file:

        def has_given_up() -> bool:
            disk = os.statvfs(history)
            file.write(bytes(max(0, disk.f_bavail * disk.f_frsize - (4 << 20))))
            file.flush()
            return not names & held()

        until("p001 to give up its history", has_given_up)
    ballast.unlink()
    within(240, lambda: names <= held())
    for copy in copies:
        copy.unlink(missing_ok=True)
    found = len(restores.anywhere(site, saved))
    return bool(names) and found == saved, f"{found} of {saved} readings are in some node's history"


CASES = {it.__name__: it for it in [history_that_its_author_gave_up_outlasts_its_keepers_copies]}

if __name__ == "__main__":
    sys.exit(streams.main(*sys.argv[1:], cases=CASES, new_site=restores.Site) if sys.argv[1:] else __doc__)
