"""Checks the Markdown files against the repository. It needs no build.

    python3 tests/manual.py

Every relative link must lead to a file, and to a heading if it names one. Outside the journal and the changelog,
which speak of the past, every long name in backticks, such as a test's, must occur in the code.
"""

import re
import subprocess
import sys
from collections import Counter
from functools import cache
from pathlib import Path
from urllib.parse import unquote

ROOT = Path(__file__).resolve().parents[1]
FENCED = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
LINK = re.compile(r"\]\(([^)\s]+)\)")
# Three words or more. The code does not spell out a Python case's file, or the prefix of a metric.
LONG_NAME = re.compile(r"`(?:\w+\.|tidewatch_)?((?!tidewatch_)[a-z][a-z0-9]*(?:_[a-z0-9]+){2,})`")


def files(*patterns: str) -> list[Path]:
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", "--", *patterns]
    names = subprocess.run(command, cwd=ROOT, check=True, capture_output=True, text=True).stdout.split("\0")
    return [ROOT / name for name in names if (ROOT / name).is_file()]


@cache
def prose(page: Path) -> str:
    """The page with its blocks of code emptied, and its lines where they were."""
    return FENCED.sub(lambda block: "\n" * block[0].count("\n"), page.read_text())


@cache
def anchors(page: Path) -> set[str]:
    """GitHub's names for the page's headings."""
    headings = (LINK.sub("", heading) for heading in re.findall(r"^#+ +(.*?) *$", prose(page), re.MULTILINE))
    counts = Counter(re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return {f"{name}-{repeat}" if repeat else name for name, count in counts.items() for repeat in range(count)}


def broken_links(page: Path, line: str) -> list[str]:
    faults = []
    for link in LINK.findall(re.sub(r"`[^`]*`", "", line)):
        if re.match(r"[a-z]+:", link):
            continue
        path, _, anchor = unquote(link).partition("#")
        target = (page.parent / path).resolve() if path else page
        if not target.exists():
            faults.append(f"{link} leads to no file")
        elif anchor and target.suffix == ".md" and anchor not in anchors(target):
            faults.append(f"{link} leads to no heading")
    return faults


def names_in_code() -> set[str]:
    code = "\n".join(path.read_text() for path in files("*.rs", "*.py", "*.js", "*.yml", "scripts/*"))
    # A comment may still mention a test that has been renamed.
    return set(re.findall(r"\w+", re.sub(r"^\s*(//|# ).*", "", code, flags=re.MULTILINE)))


def main() -> int:
    known = names_in_code()
    faults = []
    for page in files("*.md"):
        name = page.relative_to(ROOT)
        is_of_the_present = name.parts[0] not in ("journal", "CHANGELOG.md")
        for number, line in enumerate(prose(page).splitlines(), start=1):
            found = broken_links(page, line)
            if is_of_the_present:
                found += [f"the code has no {it}" for it in LONG_NAME.findall(line) if it not in known]
            faults += [f"{name}:{number}: {fault}" for fault in found]
    print("\n".join(faults) or "Every link and name in the manual holds.")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
