"""What can go wrong in a swarm. Mistakes in arguments raise `TypeError` or `ValueError` as usual."""


class Error(Exception):
    """The base of Hivemesh's exceptions."""


class ConnectError(Error, ConnectionError):
    """No member at the invite's addresses let us in."""


class Closed(Error):
    """The connection was closed."""


class CallError(Error):
    """A call failed. Training can go on without it."""


class Busy(CallError):
    """The owner, or this machine's link, can't finish the call in time. Try again shortly, or send less."""


class Stale(CallError):
    """The part has moved more than 32 versions since the forward call, and refused the gradient."""


class Duplicate(CallError):
    """This ticket's gradient was taken before, and was not taken again."""


class InDoubt(Duplicate):
    """The gradient went unanswered, and its owner has stopped since. Don't run its batch again."""


class Moved(CallError):
    """The part has a new owner, and its old tickets are void. Call forward again."""


class Expired(CallError):
    """The owner no longer keeps the ticket's input. Call forward again."""


class TimedOut(CallError, TimeoutError):
    """No answer came in time. A gradient may have been taken or not, and is safe to send again."""


class Unavailable(CallError):
    """No running node serves the part. The swarm usually finds it a new owner within half a minute."""


class Invalid(CallError, ValueError):
    """The rows, or the owner's reply to them, were misshapen or out of range."""
