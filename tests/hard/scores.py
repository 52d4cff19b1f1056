"""What a group of searches scored, which targets it missed, and its row in a Markdown table."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

MIN_RECALL = 0.95
POOR_RECALL = 0.5
MAX_POOR_SHARE = 0.005
MIN_FOUND_SHARE = 0.99
MAX_CUT_SHORT_SHARE = 0.001
MAX_STEPS_OVER_FIXED = 2
EDGES_PER_STEP = 24
MAX_REPORTING_ERROR = 0.01
# A saved vector must be found among this many hits. The service reports recall at this k too.
USUAL_K = 10

COLUMNS = ["recall", "under 0.5", "found", "partial", "errors", "steps", "hand-offs (p99)", "rung"]


class Outcome(NamedTuple):
    """What became of one search. One that ended in an error has no trace, and a recall of 0."""

    recall: float
    # Whether the saved vector that the query was made from is a hit. None if there is no such one.
    is_found: bool | None
    is_partial: bool
    trace: dict | None


@dataclass
class Score:
    """The searches of one kind of query, at one k, in one sort of traffic."""

    kind: str
    k: int
    traffic: str
    outcomes: list
    # The narrowest fixed beam that reaches the target, and its mean steps.
    fixed: tuple | None = None
    # The recall that each server reported afterwards. None if the servers were not asked.
    reported: list | None = None
    # A saturated cluster may cut searches short, so only its full replies count.
    is_saturated: bool = False

    @property
    def scored(self) -> list[Outcome]:
        if not self.is_saturated:
            return self.outcomes
        return [outcome for outcome in self.outcomes if outcome.trace and not outcome.is_partial]

    @property
    def recalls(self):
        # With no full reply, nothing has been shown.
        return np.array([outcome.recall for outcome in self.scored] or [0.0])

    @property
    def recall(self):
        # Rounded so that a mean of exactly 0.95 is not under the target by a rounding error.
        return round(self.recalls.mean(), 9)

    @property
    def standard_error(self):
        return self.recalls.std() / len(self.recalls) ** 0.5

    @property
    def found(self):
        return [outcome.is_found for outcome in self.scored if outcome.is_found is not None]

    @property
    def work(self) -> float:
        """About how many codes a search scored."""
        return EDGES_PER_STEP * self.steps + self.traced("scanned").mean()

    @property
    def steps(self):
        return self.traced("steps").mean()

    def traced(self, name):
        traces = [outcome.trace for outcome in self.outcomes if outcome.trace]
        values = [trace[name] for trace in traces if trace.get(name) is not None]
        return np.array(values or [np.nan])

    def misses(self):
        """Names each target that was missed, and by how many standard errors of the sample."""

        def share_over(name, failures, allowed):
            excess = round(np.mean(failures) - allowed, 9)
            return name, excess, (allowed * (1 - allowed) / len(failures)) ** 0.5

        gaps = [
            ("recall", MIN_RECALL - self.recall, self.standard_error),
            share_over("under 0.5", self.recalls < POOR_RECALL, MAX_POOR_SHARE),
        ]
        if self.found:
            gaps.append(share_over("found", np.logical_not(self.found), 1 - MIN_FOUND_SHARE))
        misses = [
            f"{name} ({gap / error:.1f} SE)" if error > 1e-9 else name
            for name, gap, error in gaps
            if gap > 0
        ]
        if self.fixed and self.steps > MAX_STEPS_OVER_FIXED * self.fixed[1]:
            misses.append("steps")
        if self.reported is not None and (
            not self.reported or abs(np.mean(self.reported) - self.recall) > MAX_REPORTING_ERROR
        ):
            misses.append("reported")
        return misses

    def deadline_misses(self):
        """As `misses`, for the targets that only an idle host can meet."""
        if self.is_saturated:
            return []
        cut_short = [outcome.is_partial or outcome.trace is None for outcome in self.outcomes]
        if self.k == USUAL_K:
            return ["partial or errors"] if np.mean(cut_short) > MAX_CUT_SHORT_SHARE else []
        return ["errors"] if any(outcome.trace is None for outcome in self.outcomes) else []

    def cells(self):
        """The values for COLUMNS."""
        handoffs = self.traced("handoffs")
        return [
            f"{self.recall:.3f} ± {self.standard_error:.3f}",
            f"{(self.recalls < POOR_RECALL).sum()}/{len(self.scored)}",
            f"{sum(self.found)}/{len(self.found)}" if self.found else "",
            sum(outcome.is_partial for outcome in self.outcomes),
            sum(outcome.trace is None for outcome in self.outcomes),
            f"{self.steps:.0f}",
            f"{handoffs.mean():.1f} ({np.percentile(handoffs, 99):.0f})",
            f"{self.traced('rung').mean():.1f}",
        ]

    def fixed_cell(self):
        if not self.fixed:
            return ""
        beam, steps = self.fixed
        return f"{beam}: {steps:.0f} ({self.steps / steps:.2f}x)"

    def reported_cell(self):
        if not self.reported:
            return ""
        return f"{np.mean(self.reported):.3f} ({min(self.reported):.3f}-{max(self.reported):.3f})"
