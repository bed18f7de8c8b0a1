"""What a judge finds about one promise, and the figures that the promises name."""

from collections import Counter
from dataclasses import dataclass, field

COPIES = 3
DEADLINE_S = 3.0
STALENESS_MAX = 32
JOIN_S = 10.0
DEAD_RECORD_S = 30.0


@dataclass
class Verdict:
    checked: int = 0
    violations: list = field(default_factory=list)
    #: How often each situation arose. A promise that was never put at risk proves nothing.
    seen: Counter = field(default_factory=Counter)

    def require(self, holds: object, complaint: str, *evidence: object) -> object:
        self.checked += 1
        if not holds:
            self.violations.append((complaint, evidence))
        return holds

    def complaints(self):
        return Counter(complaint for complaint, _ in self.violations)


def show(verdicts, examples=3):
    """Prints the verdicts, and returns whether all of them are clean."""
    for name, verdict in verdicts.items():
        print(f"{name}: {verdict.checked} checked, {len(verdict.violations)} violations")
        for situation, count in sorted(verdict.seen.items()):
            print(f"    {count:>7}  {situation}")
        for complaint, count in verdict.complaints().items():
            print(f"  BROKEN {count} times: {complaint}")
            for evidence in [e for c, e in verdict.violations if c == complaint][:examples]:
                print("      ", *(str(item)[:420] for item in evidence))
    return not any(verdict.violations for verdict in verdicts.values())
