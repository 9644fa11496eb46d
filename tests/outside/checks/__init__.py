"""The promises, as functions of the record. Each yields a sentence for each breach that it finds."""


def always(history):
    return True


def under_load(history):
    return history.is_loaded


def check(promises, due=always, only=under_load):
    """Names the promises of PROMISES.md that a check holds, and the `only` kind of fleet that it is for. It yields each
    breach, and passes whatever it judges through `history.each`. If that comes to nothing, the run fails, unless it
    was told to leave faults out, and those that it played did not make the check `due`."""

    def mark(function):
        function.promises, function.applies = promises.split(), only
        function.is_due = lambda history: history.is_whole or due(history)
        return function

    return mark


def in_single_steps(history):
    """Under a load that rules.py can replay. The site `gale` has stops and groups, which gale.py replays."""
    return history.is_loaded and history.site != "gale"


def with_register(history):
    return in_single_steps(history) and history.has_register


def at_full_size(history):
    return history.is_full_size


def when_small(history):
    return history.is_loaded and not history.is_full_size


def at_site(name):
    return lambda history: history.site == name


def after(*kinds):
    """Due in a run with a note of one of these kinds."""
    return lambda history: any(map(history.of, kinds))


def after_episode(*names):
    return lambda history: any(note.name in names for note in history.of("episode"))
