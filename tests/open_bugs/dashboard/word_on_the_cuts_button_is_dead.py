"""Promised: the button "Cuts" hides the cuts.

The word on it is clicked. The control clicks the button's rim.

Found by a model, in an independent test in a browser.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.pages import page_of
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, within

with OneHost(FOLDER, "--nodes", 1) as cluster:
    job, result = cluster.finish(brick_file(FOLDER / "a.qasm", 30, 600), "--max-bond", 32)
    with page_of(cluster, job) as browser:
        browser.one(button := "[data-toggle=cuts]")
        browser.each(button, "e.click()" if CONTROL else "e.lastElementChild.click()")
        is_off = within(3, lambda: browser.each(button, "e.ariaPressed") != ["true"])
verdict(not is_off, f"after the click, the cuts are {'hidden' if is_off else 'still shown'}")
