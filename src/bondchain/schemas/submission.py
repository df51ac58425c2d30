"""What a client sends along with a circuit."""

from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType

from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request, check_truncation, check_update
from bondchain.results.ladder import Ladder
from bondchain.results.past import Past

MAX_UNSAVED_S = 300.0  # By default, the most computing that a crash should cost.
MAX_NOISE_TEXT = 12 * 2**20  # Characters. With its quotes escaped, it still fits a submission.

Priority = Annotated[int, Meta(ge=-1000, le=1000)]
# No control characters, because these end up on other people's terminals.
Label = Annotated[str, Meta(pattern=r"^[^\x00-\x1f\x7f-\x9f]*(?!\n)$", min_length=1, max_length=255)]


class Tuning(Struct, frozen=True, forbid_unknown_fields=True):
    """What changes only the speed."""

    priority: Priority = 0
    checkpoint_every_s: Annotated[float, Meta(ge=0, le=1e18)] | None = None  # None adapts to their cost.
    balance: bool = True
    run_ahead_layers: Annotated[int, Meta(ge=1, le=2**31)] | None = None  # None adapts to the pace.
    max_unsaved_s: Annotated[float, Meta(ge=1, le=1e18)] = MAX_UNSAVED_S  # Beyond this, status warns.
    lend: bool = True  # Groups of nodes may share its large gates.


class Submission(Struct, frozen=True, forbid_unknown_fields=True):
    """Sending the same key again never makes a second run."""

    key: Label
    name: Label
    truncation: Truncation
    request: Request = Request()
    tuning: Tuning = Tuning()
    # This gains a final state that can be fetched, or run on from. It is off because the state then stays on
    # the cluster's disks, and counts to its owner's quota. Neither gain nor cost was measured. Turn it on if
    # you will need the state itself. It has no journal entry.
    keep_state: bool | None = False  # None: keep it, unless each shot ends in a state of its own.
    # Off by default. See `error_bars` and `tolerance` in frontend/options.py, which make a ladder.
    ladder: Ladder | None = None  # Its largest cap is the truncation's.
    # The circuit is a program that the sender has itself just compiled. Only an operator's word counts.
    # This skips the program's check, which takes about a second for 3 million gates. It is off because an
    # unchecked program can give wrong numbers or crash the coordinator. Only `run` should turn it on, for the
    # cluster that it has started itself. Journal: journal/cores/quick-start.md, and
    # journal/sharing/checking-programs.md.
    freshly_compiled: bool = False
    # The JSON of an Aer NoiseModel, for each circuit. Only the confined compiler looks inside it.
    noise: Annotated[str, Meta(max_length=MAX_NOISE_TEXT)] = ""
    names_a_shot: bool | UnsetType = UNSET  # The request's trajectory was asked for by number, even if 0.
    # Names were given apart from their observables, so a string is one observable even if it looks like two.
    has_separate_names: bool | UnsetType = UNSET
    has_drawn_seeds: bool | UnsetType = UNSET  # Its user named no seed, so any that it has is the sender's.
    # The sender's arithmetic, if it has compiled the circuit and the bits of the program may depend on that.
    compiled_with: Annotated[str, Meta(pattern=r"^[0-9a-f]{16}(?!\n)$")] | UnsetType = UNSET
    start_from: Label | UnsetType = UNSET  # A run of the sender's own, whose kept state is the start.
    bra_from: Label | UnsetType = UNSET  # Likewise for the bra.
    # The `End.digest` of the result whose state is meant. Without it, that is whichever the run keeps.
    start_end: Label | UnsetType = UNSET
    bra_end: Label | UnsetType = UNSET
    # Any digest of what the sender was asked for. By this it finds the job again if it can no longer make the
    # same submission, because the run whose settings it took over is deleted or extended.
    command_digest: Label | UnsetType = UNSET
    past: Past | UnsetType = UNSET  # If it gives an earlier run more steps.
    # If the key's job is unfinished, it goes on with the program that it has, whatever this circuit
    # is. Off by default. `KeepProgram` in cli/options.py says why, and when to turn it on.
    keep_program: bool | UnsetType = UNSET

    def __post_init__(self) -> None:
        check_truncation(self.truncation)
        check_update(self.truncation.update)
        if self.ladder:
            self.ladder.check(self.truncation, self.request)
        if self.keep_state is not False and self.request.light_cone:
            raise BadInput(
                "a light cone does not make the circuit's state, so it has none to keep.", "drop either."
            )
        # The sites have moved on by the time that the fidelity at a layer is known.
        if self.keep_state is not False and self.request.stop_below_fidelity is not None:
            raise BadInput(
                "a run that may stop early cannot keep its state.",
                "leave out one of the two. To keep the state at that point, end the circuit there.",
            )
