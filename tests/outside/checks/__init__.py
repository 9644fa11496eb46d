"""The promises, as functions of the record. Each yields a sentence for each breach that it finds."""


def check(promises, due=lambda history: True):
    """Names the promises of PROMISES.md that a check holds. It yields each breach, and passes whatever it judges
    through `history.each`. If that comes to nothing in a run where it is `due`, the run fails."""

    def mark(function):
        function.promises, function.is_due = promises.split(), due
        return function

    return mark


def after(*kinds):
    """Due in a run with a note of one of these kinds."""
    return lambda history: any(map(history.of, kinds))


def after_episode(*names):
    return lambda history: any(note.name in names for note in history.of("episode"))
