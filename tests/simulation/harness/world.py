"""Virtual time, and the one source of chance. All that happens in a simulation is an entry in this queue."""

import heapq
import math
import zlib
from collections import Counter
from itertools import count
from random import Random


class Killed(BaseException):
    """The process died in the middle of what it was doing."""


class Breach(Exception):
    """A promise was broken."""

    def __init__(self, promise, detail):
        super().__init__(f"{promise}: {detail}")
        self.promise = promise


def require(holds, promise, detail=""):
    if not holds:
        raise Breach(promise, detail)


class World:
    def __init__(self, seed, trace=None):
        self.seed, self.random = seed, Random(seed)
        self.has_groups = False  # Even tiny gates are spread: see groups.py.
        self.now_s = 0.0
        self.trace = trace  # Takes each line of the story, if anyone wants it.
        self.poisoned_sites = []  # Those at which some run harms its nodes: see harm/poison.py.
        self.tally = Counter()  # What happened how often, to show that the seeds reach the hard cases.
        self.story_hash = 0  # Of all that was given to `note`.
        self._queue, self._order = [], count()

    def after(self, delay_s, action, *arguments):
        heapq.heappush(self._queue, (self.now_s + delay_s, next(self._order), action, arguments))

    def spawn(self, story):
        """Run a generator that yields the seconds it wants to wait."""
        if (delay_s := next(story, None)) is not None:
            self.after(delay_s, self.spawn, story)

    def run_for(self, duration_s):
        queue, end_s = self._queue, self.now_s + duration_s
        while queue and queue[0][0] <= end_s:
            self.now_s, _, action, arguments = heapq.heappop(queue)
            self.tally["steps"] += 1
            action(*arguments)
        self.now_s = end_s

    def say(self, who, what):
        """Add a line to the story."""
        if self.trace:
            self.trace(f"{self.now_s:9.3f}  {who:<8} {what}")

    def note(self, who, *numbers):
        """Add to the story's hash. No word of the code under test goes in, so renaming leaves it the same."""
        self.story_hash = hash((self.story_hash, self.now_s, zlib.crc32(who.encode()), numbers))

    def separate_stream(self, purpose):
        """Chance for a new kind of draw. Taking it from `random` would change the faults of every seed."""
        return Random(f"{purpose} {self.seed}")

    def chance(self, probability):
        return self.random.random() < probability

    def between(self, low, high):
        """A random number in this range. Each order of magnitude is as likely as the next."""
        return low * math.exp(self.random.random() * math.log(high / low))

    def pick(self, *options):
        return self.random.choice(options)
