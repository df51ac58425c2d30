"""What the researcher wants to read, and when; and the small languages that say so.

Nothing here touches a tensor, so a bad request is refused before the run starts.
"""

import hashlib
import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import chain

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.gate import PRECISIONS, RULES, UPDATES, Truncation
from bondchain.mps.program import ConeLetters, Header

MAX_POINTS = 4096
FIDELITY_CHECKS = 128  # How often the fidelity is read in a run that may stop early,
PROBE_CHECKS = 16  # and in a run with probes, to say from which layer on it has not converged.
FIDELITY_CHECK_LAYERS = 8  # Such readings are at least so many layers apart.
MAX_TEXT = 2**22  # Characters in a request. Every node parses all of them.
MAX_TERMS = 2**17  # In all observables together.
MAX_NUMBERS = 2**24  # In one point: a few hundred megabytes of JSON.
MAX_SERIES_NUMBERS = 2**25  # In all the points of one run, each of which is a file of its own.
MAX_WEIGHT = 1e100  # Of one observable, in sum. Errors need its square, which must not overflow.
MAX_SHOTS = 2**20
MAX_SAMPLED_BITS = 2**26
LETTER_BITS = {"X": 1, "Y": 2, "Z": 4}  # A set of Pauli letters is the sum of these.
SEED_BYTES = 6  # Of a seed that we choose. Readers of JSON that have only doubles keep it exactly.
# Names end up on other people's terminals, which would obey these. Tabs and line feeds only take room.
CONTROL_CHARACTER = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f]|\r(?!\n)")

Factor = tuple[int, str]  # A qubit, and "X", "Y" or "Z".
PauliString = tuple[Factor, ...]  # In order of qubit. The identity is ().
PauliSum = list[tuple[float, PauliString]]


_ONLY_FOR_SHOTS = "this program was compiled for the observables and samples of many shots from |0...0>."
_FIELDS_OF_MEANS = (
    *("observables", "shots", "seed", "trajectory", "every_layers", "at_barriers"),
    *("start_bits", "exact_readout", "keep_order"),
)


class Request(Struct, frozen=True, forbid_unknown_fields=True):
    """Bond i joins qubits i and i+1. Character i of a bit string is qubit i: the reverse of Qiskit's."""

    observables: tuple[str, ...] = ()  # "X10 Y11" or "energy = 0.5 Z0 Z1 - X3". With none: Z on every qubit.
    correlations: tuple[str, ...] = ()  # Tables of <P_i Q_j>: "ZZ" for all qubits, or "XY 0-9 20 30".
    entropies: bool = False  # The entanglement entropy of every bond, in bits.
    spectra: tuple[int, ...] = ()  # Bonds whose Schmidt values are wanted.
    amplitudes: tuple[str, ...] = ()  # Bit strings.
    shots: int = 0  # Samples of all qubits. They alone are not read at every point of a time series.
    seed: int | None = None  # For samples and outcomes. If there is none, `seeded` chooses one.
    every_layers: int | None = None  # Also read at the start, and after every so many layers of the circuit.
    at_barriers: bool = False  # Also read at each barrier.
    # Off by default. frontend/options.py has the gain, the reason, when to use it, and the journal entry.
    stop_below_fidelity: float | None = None  # End the run once the pessimistic fidelity is below this.
    start_bits: str = ""  # The state before the first gate. Empty: all zeros.
    # These three are off by default. frontend/options.py has each one's gain, reason, use and journal entry.
    exact_readout: bool = False  # Traverse the whole chain in turn, and not all its stretches at once.
    keep_order: bool = False  # Keep qubit i on site i. Otherwise the compiler may choose a better order.
    light_cone: bool = False  # Leave out what cannot affect the observables and the tables.
    # Probes gain the evidence that error bars are made from. They are off because one cap alone gives no
    # bars, and they took up to 3% of the time. A ladder turns them on by itself, so set this only to look at
    # the probes of a single run. Journal: journal/readout/error-bars.md.
    probes: bool = False  # Also read what error bars need, as every rung of a ladder does: see point.py.
    trajectory: int = 0  # With the seed, this decides the outcomes of a dynamic program.
    # Of the saved state that the run starts from, if any. We fill it in: see reference/state.py.
    start_digest: str | UnsetType = UNSET

    @property
    def wants_series(self) -> bool:
        return self.every_layers is not None or self.at_barriers

    @property
    def needs_given_order(self) -> bool:
        """Entropies and spectra belong to the cut between qubits i and i+1, so that must be a bond."""
        return self.keep_order or self.entropies or bool(self.spectra)

    @property
    def reads_only_means(self) -> bool:
        """Are observables and samples all that it reads? Those can do without the qubits that stay in |0>."""
        unread = {name: getattr(self, name) for name in _FIELDS_OF_MEANS}
        return self == Request(**unread) and "1" not in self.start_bits

    @property
    def text_length(self) -> int:
        return sum(len(text) + 1 for text in self.observables + self.correlations + self.amplitudes)

    def seeded(self, identity: str, is_dynamic: bool = False) -> "Request":
        """Give a run that draws anything, but names no seed, one that follows from its identity.

        A new run has a new identity, and so new draws. One that is resumed or sent again keeps its own.
        Only the compiler can tell that a circuit is dynamic, so this is called again once that is known.
        """
        if self.seed is not None or not (self.shots or is_dynamic):
            return self
        digest = hashlib.blake2b(identity.encode(errors="replace"), digest_size=SEED_BYTES).digest()
        return replace(self, seed=int.from_bytes(digest))


def settled(request: Request, identity: str, header: Header, start_digest: str) -> Request:
    """With all that decides the run's draws. Whatever a client has said of the start state is replaced."""
    return replace(request.seeded(identity, header.is_dynamic), start_digest=start_digest or UNSET)


def is_averaged(request: Request, header: Header) -> bool:
    """Then each shot is a trajectory of its own, and the values are means: see results/mixture.py."""
    return header.is_dynamic and request.shots > 1


def needs_sorted_copy(request: Request, header: Header) -> bool:
    """Only shots that are averaged may: see reference/sorted_copy.py."""
    return header.is_dynamic and request.entropies and bool(header.qubit_order) and not request.keep_order


def check_has_one_state(request: Request, header: Header) -> None:
    if header.places and request.shots <= 1:
        raise BadInput(_ONLY_FOR_SHOTS, "give the circuit itself.")
    if is_averaged(request, header):
        raise BadInput(
            "each shot of this circuit ends in its own state, so there is no one state to save.",
            "save that of one shot: --shots 1 --trajectory K.",
        )


def one_shot(request: Request, number: int) -> Request:
    return replace(request, shots=1, trajectory=number)


def single_shots(request: Request) -> Iterator[Request]:
    return (one_shot(request, request.trajectory + offset) for offset in range(request.shots))


class Table(Struct, frozen=True):
    paulis: str  # Two letters: the row's and the column's.
    qubits: tuple[int, ...]  # Of its rows and its columns, in the order given.


class Quantities(Struct, frozen=True):
    """The parts of a request that need parsing. Keys are as the user wrote them."""

    observables: dict[str, PauliSum] = {}
    correlations: dict[str, Table] = {}

    def pauli_strings(self) -> set[PauliString]:
        """Those in the observables, but for the identity."""
        return {string for terms in self.observables.values() for _, string in terms if string}


def parse_request(request: Request, header: Header) -> Quantities:
    """Raises BadInput if any part of the request is malformed, too large, or unfit for the program."""
    qubit_count = header.qubit_count
    if request.text_length > MAX_TEXT:
        raise BadInput(f"the request is longer than {MAX_TEXT:,} characters.", "ask for fewer quantities.")
    for text in filter(CONTROL_CHARACTER.search, request.observables + request.correlations):
        raise BadInput(f"{_quote(text)} has a control character.", "take it out.")
    _check_shots(request, _bits_per_shot(header))
    _check_settings(request, qubit_count)
    if header.is_dynamic:
        _check_suits_trajectories(request)
    if header.places and not request.reads_only_means:
        raise BadInput(_ONLY_FOR_SHOTS, "give the circuit itself.")
    orders = header.start_order, header.qubit_order, header.other_order
    is_reordered = any(list(order) != sorted(order) for order in orders)
    if is_reordered and needs_sorted_copy(request, header):
        if not is_averaged(request, header):
            raise BadInput(
                "the qubits are not in the order given. So a single trajectory has no entropies, and nor has "
                "a shot that is too large for one node.",
                "give the circuit itself, with --keep-order. Save any start state with that too.",
            )
    elif is_reordered and request.needs_given_order:
        raise BadInput(
            "entropies, spectra and --keep-order need the qubits in the order given, but the program or the "
            "state that it starts from has them in another.",
            "give the circuit itself. If it starts from a saved state, save that with --keep-order.",
        )
    for bits in (*request.amplitudes, *filter(None, [request.start_bits])):
        check_bits(bits, qubit_count)

    tables, _ = _parse_tables(request, header)
    _check_light_cone(request, header)
    return Quantities(parse_observables(request.observables, qubit_count), tables)


def terms_read(request: Request, qubit_count: int) -> list[ConeLetters]:
    """The letters of each Pauli string and of each table. They decide the light cones."""
    of_whole_state = {
        "samples": request.shots,
        "amplitudes": request.amplitudes,
        "entropies": request.entropies,
        "spectra": request.spectra,
    }
    for name, is_wanted in of_whole_state.items():
        if is_wanted:
            raise BadInput(
                f"{name} belong to the whole state, and a light cone gets only the observables right.",
                "read them in a run of their own, without --light-cone.",
            )
    strings = sorted(Quantities(parse_observables(request.observables, qubit_count)).pauli_strings())
    tables = [parse_table(text, qubit_count) for text in request.correlations]
    return [*map(letters_of, strings), *map(letters_of, tables)]


def letters_of(term: PauliString | Table) -> ConeLetters:
    if isinstance(term, Table):
        both = LETTER_BITS[term.paulis[0]] | LETTER_BITS[term.paulis[1]]
        return tuple((qubit, both) for qubit in sorted(set(term.qubits)))
    return tuple((qubit, LETTER_BITS[letter]) for qubit, letter in term)


def all_letters(terms: Iterable[ConeLetters]) -> ConeLetters:
    letters: dict[int, int] = {}
    for qubit, own in chain(*terms):
        letters[qubit] = letters.get(qubit, 0) | own
    return tuple(sorted(letters.items()))


def cone_finder(cones: Sequence[ConeLetters]) -> Callable[[ConeLetters], int | None]:
    """It gives the number of the first cone that serves all the letters of a term."""
    by_qubit: dict[int, dict[int, int]] = defaultdict(dict)
    for number, cone in enumerate(cones):
        for qubit, letters in cone:
            by_qubit[qubit][number] = letters

    def serves(number: int, term: ConeLetters) -> bool:
        return not any(own & ~by_qubit[qubit].get(number, 0) for qubit, own in term)

    return lambda term: next((number for number in by_qubit[term[0][0]] if serves(number, term)), None)


def _check_light_cone(request: Request, header: Header) -> None:
    """A program may have been compiled for another request. A whole circuit's serves any."""
    terms = terms_read(request, header.qubit_count) if request.light_cone else None
    if header.cone_letters and (
        terms is None
        or None in map(cone_finder(header.cones or [tuple(enumerate(header.cone_letters))]), terms)
    ):
        raise BadInput(
            "this program is only the light cone of certain observables.",
            "read those, with --light-cone, or give the circuit itself.",
        )


def share_of_size_limit(request: Request, header: Header) -> float:
    """How large one result would be, where 1 is the largest but for a long series, which may reach 2."""
    _, number_count = _parse_tables(request, header)
    return max(number_count / MAX_NUMBERS, share_of_sample_limit(request, header))


def share_of_sample_limit(request: Request, header: Header) -> float:
    return max(request.shots / MAX_SHOTS, request.shots * _bits_per_shot(header) / MAX_SAMPLED_BITS)


def _bits_per_shot(header: Header) -> int:
    return max(header.qubit_count, len(header.wiring.measured_qubits))


def _parse_tables(request: Request, header: Header) -> tuple[dict[str, Table], int]:
    """The tables, and how many numbers the whole result has. Parsing stops as soon as those are too many."""
    qubit_count, length = header.qubit_count, request.text_length
    number_count = (len(request.observables) or qubit_count) + 2 * qubit_count + 4 * len(request.amplitudes)
    number_count += length // 8 + 128 * len(request.spectra)  # Each point has the keys; spectra are a guess.
    number_count += 4 * qubit_count * request.probes  # Probes are packed, and take the room of so many.
    point_count = len({*series_layers(request, header), header.depth})
    tables, most = {}, min(point_count * MAX_NUMBERS, MAX_SERIES_NUMBERS)
    for text in request.correlations:
        if number_count * point_count <= most:
            tables[text] = parse_table(text, qubit_count)
            number_count += len(tables[text].qubits) ** 2
    if number_count * point_count > most:
        raise BadInput(
            f"the result would hold more than {most:,} numbers.",
            "ask for smaller correlation tables, fewer observables or fewer points in time.",
        )
    return tables, number_count * point_count


def reading_layers(request: Request, header: Header) -> tuple[int, ...]:
    """Where to read, ascending. The last is the depth. It is quick however much the request asks for."""
    layers = {*series_layers(request, header), header.depth}
    may_stop = request.stop_below_fidelity is not None
    if may_stop and header.is_compiled:  # Any reading may become the last, so each must be at a barrier.
        stride = math.ceil(len(header.barrier_layers) / FIDELITY_CHECKS) or 1
        layers.update(header.barrier_layers[stride - 1 :: stride])
    elif may_stop or request.probes:
        check_count = FIDELITY_CHECKS if may_stop else PROBE_CHECKS
        gap = max(FIDELITY_CHECK_LAYERS, math.ceil(header.depth / check_count))
        layers.update(range(gap, header.depth, gap))
    return tuple(sorted(layers))


def series_layers(request: Request, header: Header) -> set[int]:
    """The layers before the last at which the time series is read."""
    layers = set(header.barrier_layers) if request.at_barriers else set()
    if request.every_layers and header.every_layers:  # The compiler has marked the points with barriers.
        layers |= {0, *header.barrier_layers}
    elif request.every_layers and header.is_compiled:
        raise BadInput("the program was not compiled to be read by layers.", "give the circuit itself.")
    elif request.every_layers:  # A program that was written gate by gate is its own circuit.
        layers |= set(range(0, header.depth, request.every_layers))
    layers = {layer for layer in layers if layer < header.depth}
    if len(layers) >= MAX_POINTS:
        raise BadInput(
            f"the time series would have {len(layers) + 1:,} points, and the most is {MAX_POINTS:,}.",
            f"read every {math.ceil(header.depth / (MAX_POINTS - 1))} layers or more, or use fewer barriers.",
        )
    return layers


# Possessive quantifiers throughout: hostile text must not make the matcher backtrack.
_TERM = re.compile(
    r"""\s*+ (?P<sign>[+-])?+ \s*+
        (?P<weight>[+-]?+ (?:\d++\.?+\d*+ | \.\d++) (?:[eE][+-]?+\d++)?+)?+ \s*+
        (?P<factors>(?: (?:\*\s*+)?+ (?:[XYZ]\d{1,9}+ | I\d{0,9}+) \s*+)*+)""",
    re.VERBOSE | re.ASCII,
)
_FACTOR = re.compile(r"([IXYZ])(\d+)")
_QUBITS = re.compile(r"(\d{1,9})(?:-(\d{1,9}))?", re.ASCII)
_OBSERVABLE_FIX = 'write Pauli letters with their qubits, as in "X10 Y11" or "0.5 Z0 Z1 - 1.2 X3".'


def observable_name(text: str) -> str:
    """Its key in a result: what stands before "=", or else all of it."""
    return text.rpartition("=")[0].strip() or text


def cut_name(name: str, most_characters: int) -> str:
    """Without the mark, the beginning of an observable would pass for another one."""
    return name if len(name) <= most_characters else name[: most_characters - 1] + "…"


@lru_cache(maxsize=1)  # All points of a sweep ask for the same.
def parse_observables(texts: tuple[str, ...], qubit_count: int) -> dict[str, PauliSum]:
    """By name. With none, Z on every qubit. Callers share the answer, and must not change it."""
    parsed: dict[str, PauliSum] = {}
    room = MAX_TERMS
    for text in texts or [f"Z{qubit}" for qubit in range(qubit_count)]:
        name, terms = observable_name(text), parse_observable(text.rpartition("=")[2], qubit_count, room)
        room -= len(terms)
        if parsed.setdefault(name, terms) != terms:
            raise BadInput(f"two different observables are named {_quote(name)}.", "rename one of them.")
    return parsed


def parse_observable(text: str, qubit_count: int, most_terms: int = MAX_TERMS) -> PauliSum:
    """Parse a real weighted sum of Pauli strings."""
    name, terms, at = f"observable {_quote(text)}", PauliSum(), 0
    while at < len(text):
        term = _TERM.match(text, at)  # It needs a weight or a factor; and a sign, unless it is the first.
        if not term or not (term["weight"] or term["factors"]) or (terms and not term["sign"]):
            raise BadInput(f"{name} makes no sense from {_quote(text[at:])} on.", _OBSERVABLE_FIX)
        if len(terms) == most_terms:
            raise BadInput(
                f"the observables have more than {MAX_TERMS:,} terms.", "ask for a correlation table."
            )
        factors = [(int(qubit), letter) for letter, qubit in _FACTOR.findall(term["factors"])]
        _check_qubits(name, [qubit for qubit, _ in factors], qubit_count)
        weight = float(term["weight"] or 1) * (-1 if term["sign"] == "-" else 1)
        terms.append((weight, tuple(sorted(factor for factor in factors if factor[1] != "I"))))
        at = term.end()
    if not set(text) & set("IXYZ"):
        raise BadInput(f"{name} has no Pauli letter.", _OBSERVABLE_FIX)
    if not sum(abs(weight) for weight, _ in terms) < MAX_WEIGHT:
        raise BadInput(
            f"{name} has weights that are too large to add up.", f"scale them to below {MAX_WEIGHT:g}."
        )
    return terms


def parse_table(text: str, qubit_count: int) -> Table:
    """Parse two Pauli letters, then any qubits and inclusive ranges of qubits."""
    name = f"correlation table {_quote(text)}"
    fix = 'write two Pauli letters and, unless you want them all, the qubits: "ZZ" or "XY 0-9 20 30".'
    paulis, *words = text.replace(",", " ").split() or [""]
    if not re.fullmatch("[XYZ]{2}", paulis):
        raise BadInput(f"{name} does not start with two of X, Y and Z.", fix)
    qubits: list[int] = []
    for word in words:
        ends = _QUBITS.fullmatch(word)
        if not ends or (first := int(ends[1])) > (last := int(ends[2] or first)):
            raise BadInput(f"{name} has {_quote(word)}, which is neither a qubit nor a range.", fix)
        _check_qubits(name, [last], qubit_count)
        qubits += range(first, last + 1)
        if len(qubits) > qubit_count:
            break  # One of them is repeated.
    _check_qubits(name, qubits, qubit_count)
    return Table(paulis, tuple(qubits or range(qubit_count)))


def check_bits(bits: str, qubit_count: int) -> None:
    if len(bits) != qubit_count or set(bits) - set("01"):
        raise BadInput(
            f"{_quote(bits)} is not a bit string of the circuit's {qubit_count} qubits.",
            "write one 0 or 1 for each qubit, starting with qubit 0.",
        )


def check_truncation(truncation: Truncation) -> None:
    if not 1 <= truncation.max_bond < 2**31:
        raise BadInput(
            f"the bond cap cannot be {truncation.max_bond}.", "choose one from 1 to 2**31 - 1, such as 64."
        )
    if not 0 <= truncation.cutoff < 1:
        raise BadInput(
            f"the cutoff cannot be {truncation.cutoff}.",
            "it is the share of the weight that a gate may discard: at least 0 and below 1, such as 1e-14.",
        )
    if truncation.precision not in PRECISIONS:
        raise BadInput(
            f"the precision cannot be {_quote(truncation.precision)}.",
            'choose "auto", which uses single precision only where that is harmless, "double" or "mixed".',
        )
    if truncation.update not in UPDATES:
        raise BadInput(
            f"the update cannot be {_quote(truncation.update)}.",
            'choose "auto", which lets weak gates start from the old basis, or "full".',
        )
    if truncation.rule_name not in RULES:
        raise BadInput(
            f"the truncation cannot be {_quote(truncation.rule_name)}.",
            'choose "plain", or "compensated", which gives back the weight that the cap takes.',
        )


def _check_shots(request: Request, bit_count: int) -> None:
    most_shots = min(MAX_SHOTS, MAX_SAMPLED_BITS // max(1, bit_count))
    if not 0 <= request.shots <= most_shots:
        raise BadInput(
            f"cannot take {request.shots:,} samples of {bit_count} qubits or bits.",
            f"ask for between 0 and {most_shots:,}.",
        )
    if not 0 <= (request.seed or 0) < 2**64:
        raise BadInput(f"the seed {request.seed} is out of range.", "choose one from 0 to 2**64 - 1.")
    if not 0 <= request.trajectory < 2**62:
        raise BadInput(f"there is no trajectory {request.trajectory}.", "give a shot's number, from 0 on.")


def _check_suits_trajectories(request: Request) -> None:
    if request.probes:
        raise BadInput(
            "error bars, a tolerance and several caps compare one state at two caps. But this circuit draws "
            "outcomes, and two caps may draw different ones.",
            "give one cap. To judge it, run the same shots and seed at half of it, and compare the means.",
        )
    if request.shots > 1 and (request.amplitudes or request.spectra or request.stop_below_fidelity):
        raise BadInput(
            "each shot of this circuit has its own state, so there are no amplitudes, Schmidt values or "
            "--stop-below-fidelity for all of them together.",
            "ask for observables, correlations or entropies, or run one shot: --shots 1 --trajectory K.",
        )


def _check_settings(request: Request, qubit_count: int) -> None:
    if request.every_layers is not None and not 0 < request.every_layers < 2**63:
        raise BadInput(f"cannot read every {request.every_layers} layers.", "choose a number of 1 or more.")
    if request.stop_below_fidelity is not None and not 0 < request.stop_below_fidelity < 1:
        raise BadInput(
            f"cannot stop below a fidelity of {request.stop_below_fidelity}.",
            "choose one between 0 and 1, such as 0.5.",
        )
    for bond in request.spectra:
        if not 0 <= bond < qubit_count - 1:
            raise BadInput(
                f"a circuit of {qubit_count} qubits has no bond {bond}, and so no Schmidt values there.",
                "bond i joins qubits i and i+1, and both count from 0.",
            )


def _check_qubits(name: str, qubits: list[int], qubit_count: int) -> None:
    seen = set()
    for qubit in qubits:
        if qubit >= qubit_count:
            raise BadInput(
                f"{name} names qubit {qubit}, but the circuit has {qubit_count}.",
                f"use qubits 0 to {qubit_count - 1}; they count across registers in order of declaration.",
            )
        if qubit in seen:
            raise BadInput(f"{name} names qubit {qubit} twice.", "name each qubit once.")
        seen.add(qubit)


def _quote(text: str) -> str:
    return repr(text if len(text) <= 60 else text[:57] + "...")
