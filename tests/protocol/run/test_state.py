"""The table of a run's states is what happens, and what the docs show. Run this file to draw it anew."""

from pathlib import Path

from bondchain.protocol.run.state import IN_ATTEMPT, TRANSITIONS, RunState, stored_state
from tests.simulation.harness.simulation import simulate
from tests.simulation.promises.observer import Observer


def diagram():
    """In Mermaid. The states of an attempt are in one box, and an arrow that they all have starts there."""
    inside, outside = [], []
    for state, arrows in TRANSITIONS.items():
        for event, target in arrows.items():
            is_shared = all(TRANSITIONS[each].get(event) is target for each in IN_ATTEMPT)
            source = "attempt" if state in IN_ATTEMPT and is_shared else state.value
            lines = inside if state in IN_ATTEMPT and target in IN_ATTEMPT else outside
            lines.append(f"    {source} --> {target.value}: {event.value}")
    box = ["    state attempt {", *(f"    {line}" for line in inside), "    }"]
    return "\n".join(
        ["```mermaid", "stateDiagram-v2", *box, "    [*] --> staging", *dict.fromkeys(outside), "```"]
    )


def test_the_picture_in_the_docs_is_the_table():
    [root] = (folder for folder in Path(__file__).parents if folder.name == "tests")
    assert diagram() in (root.parent / "docs/architecture.md").read_text()


def test_every_state_can_be_reached():
    assert {target for arrows in TRANSITIONS.values() for target in arrows.values()} == set(RunState)


def test_every_commit_follows_an_arrow(monkeypatch):
    steps, see_commit = set(), Observer.see_commit

    def note_steps(observer, *commit):
        before = {name: stored_state(run) for name, run in observer.ledger.runs.items()}
        see_commit(observer, *commit)
        runs = observer.ledger.runs.items()
        steps.update((before.get(name, RunState.STAGING), stored_state(run)) for name, run in runs)

    monkeypatch.setattr(Observer, "see_commit", note_steps)
    for seed in range(8100, 8130):
        simulate(seed)
    arrows = {(state, target) for state, each in TRANSITIONS.items() for target in each.values()}
    changes = {(before, after) for before, after in steps if before is not after}
    assert len(changes) >= 6 and changes <= arrows


if __name__ == "__main__":
    print(diagram())
