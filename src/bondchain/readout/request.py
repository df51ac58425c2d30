"""What the researcher wants to read, and when; and the small languages that say so.

Nothing here touches a tensor, so a bad request is refused before the run starts.
"""

import hashlib
import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import chain, takewhile
from typing import TypeVar, cast

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.gate import MOST_DRIFT, PRECISIONS, RULES, Truncation
from bondchain.mps.program import ConeLetters, Header
from bondchain.readout import ladders

MAX_POINTS = 4096
FIDELITY_CHECKS = 128  # How often the fidelity is read in a run that may stop early,
PROBE_CHECKS = 16  # and in a run with probes, to say from which layer on it has not converged.
FIDELITY_CHECK_LAYERS = 8  # Such readings are at least so many layers apart.
MAX_TEXT = 2**22  # Characters in a request. Every node parses all of them.
MAX_TERMS = 2**17  # In all observables together.
MAX_LETTERS = 2**22  # In all their terms, once ladder operators are written out.
MAX_OPEN_QUBITS = 8  # In one density matrix. Each further one makes it four times the work.
MAX_NUMBERS = 2**24  # In one point: a few hundred megabytes of JSON.
MAX_SERIES_NUMBERS = 2**25  # In all the points of one run, each of which is a file of its own.
MAX_WEIGHT = 1e100  # Of one observable, in sum. Errors need its square, which must not overflow.
MAX_SHOTS = 2**20
MAX_SAMPLED_BITS = 2**26
LETTER_BITS = {"X": 1, "Y": 2, "Z": 4}  # A set of Pauli letters is the sum of these.
_STRING_BITS = LETTER_BITS | dict.fromkeys("nh", 4) | dict.fromkeys("+-j", 3)  # See ladders.py.
ALL_LETTERS = "XYZ"
LEAST_IMAGINARY_SHARE = 1e-12  # Of a string's weights. An imaginary part that is smaller is only rounding.
SEED_BYTES = 6  # Of a seed that we choose. Readers of JSON that have only doubles keep it exactly.
# Names end up on other people's terminals, which would obey these. Tabs and line feeds only take room.
CONTROL_CHARACTER = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f]|\r(?!\n)")

T = TypeVar("T")
Factor = tuple[int, str]  # A qubit, and "X", "Y" or "Z"; or a letter of a whole product: see ladders.py.
PauliString = tuple[Factor, ...]  # In order of qubit. The identity is ().
PauliSum = list[tuple[float, PauliString]]
Operator = list[tuple[complex, PauliString]]  # If it is Hermitian, all its weights are floats.


_ONLY_FOR_SHOTS = "this program was compiled for the observables and samples of many shots from |0...0>."
_FIELDS_OF_MEANS = (
    *("observables", "shots", "seed", "trajectory", "every_layers", "at_barriers"),
    *("start_bits", "exact_readout", "keep_order"),
)


class Request(Struct, frozen=True, forbid_unknown_fields=True):
    """Bond i joins qubits i and i+1. Character i of a bit string is qubit i: the reverse of Qiskit's."""

    observables: tuple[str, ...] = ()  # "X10 Y11" or "energy = 0.5 Z0 Z1 - X3". With none: Z on every qubit.
    correlations: tuple[str, ...] = ()  # Tables of <P_i Q_j>: "ZZ", "XY 0-9 20 30", or a row: "ZZ 5 : 0-9".
    entropies: bool = False  # The entanglement entropy of every bond, in bits.
    spectra: tuple[int, ...] = ()  # Bonds whose Schmidt values are wanted.
    amplitudes: tuple[str, ...] = ()  # Bit strings.
    shots: int = 0  # Samples of all qubits. They are drawn only at the end, but see `sample_series`.
    seed: int | None = None  # For samples and outcomes. If there is none, `seeded` chooses one.
    every_layers: int | None = None  # Also read at the start, and after every so many layers of the circuit.
    at_barriers: bool = False  # Also read at each barrier.
    # Off by default. frontend/options.py has the gain, the reason, when to use it, and the journal entry.
    stop_below_fidelity: float | None = None  # End the run once the pessimistic fidelity is below this.
    start_bits: str = ""  # The state before the first gate. Empty: all zeros.
    # These three are off by default. frontend/options.py has each one's gain, reason, use and journal entry.
    exact_readout: bool = False  # Traverse the chain, even if all values could be read from their own sites.
    keep_order: bool = False  # Keep qubit i on site i. Otherwise the compiler may choose a better order.
    light_cone: bool = False  # Leave out what cannot affect the observables and the tables.
    # Probes gain the evidence that error bars are made from. They are off because one cap alone gives no
    # bars, and they took up to 3% of the time. A ladder turns them on by itself, so set this only to look at
    # the probes of a single run. Journal: journal/readout/error-bars.md.
    probes: bool = False  # Also read what error bars need, as every rung of a ladder does: see point.py.
    trajectory: int = 0  # With the seed, this decides the outcomes of a dynamic program.
    # Of the saved state that the run starts from, if any. We fill it in: see reference/state.py.
    start_digest: str | UnsetType = UNSET
    # The rest is left out of a request that does not use it, so that its bytes, which name a job, stay.
    bra_digest: str | UnsetType = UNSET  # Likewise, of the state with which matrix elements are wanted.
    density_matrices: tuple[str, ...] | UnsetType = UNSET  # The qubits of each, as in "3 7" or "0-2 9".
    charge_distributions: tuple[str, ...] | UnsetType = UNSET  # A bond, "24", or qubits: "0-9 20", "X 0-9".
    sample_series: bool | UnsetType = UNSET  # Draw the samples anew at every point of the series.

    @property
    def wants_series(self) -> bool:
        return self.every_layers is not None or self.at_barriers

    @property
    def needs_given_order(self) -> bool:
        """Entropies and spectra belong to the cut between qubits i and i+1, so that must be a bond."""
        return self.keep_order or self.entropies or bool(self.spectra)

    @property
    def texts(self) -> tuple[str, ...]:
        """All that names a quantity."""
        of_qubits = (self.density_matrices or ()) + (self.charge_distributions or ())
        return self.observables + self.correlations + self.amplitudes + of_qubits

    @property
    def reads_only_means(self) -> bool:
        """Are observables and samples all that it reads? Those can do without the qubits that stay in |0>."""
        unread = {name: getattr(self, name) for name in _FIELDS_OF_MEANS}
        return self == Request(**unread) and "1" not in self.start_bits

    @property
    def text_length(self) -> int:
        return sum(len(text) + 1 for text in self.texts)

    def seeded(self, identity: str, is_dynamic: bool = False) -> "Request":
        """Give a run that draws anything, but names no seed, one that follows from its identity.

        A new run has a new identity, and so new draws. One that is resumed or sent again keeps its own.
        Only the compiler can tell that a circuit is dynamic, so this is called again once that is known.
        """
        if self.seed is not None or not (self.shots or is_dynamic):
            return self
        digest = hashlib.blake2b(identity.encode(errors="replace"), digest_size=SEED_BYTES).digest()
        return replace(self, seed=int.from_bytes(digest))


def settled(
    request: Request, identity: str, header: Header, start_digest: str, bra_digest: str = ""
) -> Request:
    """With all that decides the run's draws. Whatever a client has said of the two states is replaced."""
    return replace(
        request.seeded(identity, header.is_dynamic),
        start_digest=start_digest or UNSET,
        bra_digest=bra_digest or UNSET,
    )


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
    qubits: tuple[int, ...]  # Of its rows, in the order given.
    own_columns: tuple[int, ...] = ()  # Empty if they are the same.

    @property
    def columns(self) -> tuple[int, ...]:
        return self.own_columns or self.qubits

    @property
    def all_qubits(self) -> tuple[int, ...]:
        return self.qubits + self.own_columns

    @property
    def entry_count(self) -> int:
        return len(self.qubits) * len(self.columns)


class Counted(Struct, frozen=True):
    """A charge: how many of these qubits have the value -1 of this Pauli matrix. For Z, those that are 1."""

    letter: str  # For a light cone, a density matrix is one with ALL_LETTERS.
    qubits: tuple[int, ...]


Term = PauliString | Table | Counted  # All that must lie in one light cone.


class Quantities(Struct, frozen=True):
    """The parts of a request that need parsing. Keys are as the user wrote them."""

    observables: dict[str, PauliSum] = {}  # One that is not Hermitian is two here: see `part_names`.
    correlations: dict[str, Table] = {}
    density_matrices: dict[str, tuple[int, ...]] = {}
    charges: dict[str, Counted] = {}
    operators: dict[str, Operator] = {}  # The observables as they were written, if there is a bra.

    def pauli_strings(self) -> set[PauliString]:
        """Those in the observables, but for the identity."""
        return {string for terms in self.observables.values() for _, string in terms if string}


def parse_request(request: Request, header: Header) -> Quantities:
    """Raises BadInput if any part of the request is malformed, too large, or unfit for the program."""
    qubit_count = header.qubit_count
    if request.text_length > MAX_TEXT:
        raise BadInput(f"the request is longer than {MAX_TEXT:,} characters.", "ask for fewer quantities.")
    for text in filter(CONTROL_CHARACTER.search, request.texts):
        raise BadInput(f"{_quote(text)} has a control character.", "take it out.")
    _check_settings(request, qubit_count)
    _check_shots(request, header)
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
            "give the circuit itself. If it starts from a state, add --keep-order. "
            "A state that stays on a cluster cannot be reordered: save that with --keep-order.",
        )
    for bits in (*request.amplitudes, *filter(None, [request.start_bits])):
        check_bits(bits, qubit_count)

    quantities, _ = _parse_arrays(request, header)
    _check_light_cone(request, header)
    if request.bra_digest:
        _check_suits_a_bra(header)
        quantities = replace(quantities, operators=parse_operators(request.observables, qubit_count))
    return replace(quantities, observables=parse_observables(request.observables, qubit_count))


def terms_read(request: Request, qubit_count: int) -> list[ConeLetters]:
    """The letters of each Pauli string, table, density matrix and charge. They decide the light cones."""
    of_whole_state = {
        "samples": request.shots,
        "amplitudes": request.amplitudes,
        "entropies": request.entropies,
        "spectra": request.spectra,
        "matrix elements with a bra": request.bra_digest,
    }
    for name, is_wanted in of_whole_state.items():
        if is_wanted:
            raise BadInput(
                f"{name} belong to the whole state, and a light cone gets only the observables right.",
                "read them in a run of their own, without --light-cone.",
            )
    strings = sorted(Quantities(parse_observables(request.observables, qubit_count)).pauli_strings())
    terms: list[Term] = [*strings, *(parse_table(text, qubit_count) for text in request.correlations)]
    terms += [
        Counted(ALL_LETTERS, parse_open_qubits(text, qubit_count)) for text in request.density_matrices or ()
    ]
    terms += [parse_charge(text, qubit_count) for text in request.charge_distributions or ()]
    return list(map(letters_of, terms))


def letters_of(term: Term) -> ConeLetters:
    if isinstance(term, Table):
        return all_letters(map(letters_of, map(Counted, term.paulis, (term.qubits, term.columns))))
    if isinstance(term, Counted):
        letters = sum(LETTER_BITS[letter] for letter in term.letter)
        return tuple((qubit, letters) for qubit in sorted(term.qubits))
    return tuple((qubit, _STRING_BITS[letter]) for qubit, letter in term)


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
    _, number_count = _parse_arrays(request, header)
    return max(number_count / MAX_NUMBERS, share_of_sample_limit(request, header))


def numbers_per_point(request: Request, header: Header) -> int:
    """As they count towards MAX_SERIES_NUMBERS."""
    return _parse_arrays(request, header)[1] // len({*series_layers(request, header), header.depth})


def share_of_sample_limit(request: Request, header: Header) -> float:
    shots = request.shots * _sampled_point_count(request, header)
    return max(shots / MAX_SHOTS, shots * _bits_per_shot(header) / MAX_SAMPLED_BITS)


def _sampled_point_count(request: Request, header: Header) -> int:
    return 1 + len(series_layers(request, header)) if request.sample_series else 1


def _bits_per_shot(header: Header) -> int:
    return max(header.qubit_count, len(header.wiring.measured_qubits))


def _parse_arrays(request: Request, header: Header) -> tuple[Quantities, int]:
    """All but the observables, and how many numbers the result has. Parsing stops once those are too many."""
    qubit_count, length = header.qubit_count, request.text_length
    number_count = (len(request.observables) or qubit_count) + 2 * qubit_count + 4 * len(request.amplitudes)
    number_count += length // 8 + 128 * len(request.spectra)  # Each point has the keys; spectra are a guess.
    number_count += 4 * qubit_count * request.probes  # Probes are packed, and take the room of so many.
    point_count = len({*series_layers(request, header), header.depth})
    number_count += 4 * (len(request.observables) or qubit_count) * bool(request.bra_digest)
    parsed, most = Quantities(), min(point_count * MAX_NUMBERS, MAX_SERIES_NUMBERS)

    def while_there_is_room(texts: Iterable[str]) -> Iterator[str]:
        return takewhile(lambda _: number_count * point_count <= most, texts)

    for text in while_there_is_room(request.correlations):
        parsed.correlations[text] = parse_table(text, qubit_count)
        number_count += parsed.correlations[text].entry_count
    for text in while_there_is_room(request.density_matrices or ()):
        parsed.density_matrices[text] = parse_open_qubits(text, qubit_count)
        number_count += 2 * 4 ** len(parsed.density_matrices[text])
    for text in while_there_is_room(request.charge_distributions or ()):
        parsed.charges[text] = parse_charge(text, qubit_count)
        number_count += len(parsed.charges[text].qubits) + 1
    if number_count * point_count > most:
        raise BadInput(
            f"the result would hold more than {most:,} numbers.",
            "ask for smaller correlation tables, fewer observables or fewer points in time.",
        )
    return parsed, number_count * point_count


def reading_layers(request: Request, header: Header) -> tuple[int, ...]:
    """Where to read, ascending. The last is the depth. It is quick however much the request asks for."""
    layers = {*series_layers(request, header), header.depth}
    may_stop = request.stop_below_fidelity is not None
    if may_stop and header.is_compiled:  # Any reading may become the last, so each must be at a barrier.
        stride = math.ceil(len(header.barrier_layers) / FIDELITY_CHECKS) or 1
        layers.update(header.barrier_layers[stride - 1 :: stride])
    elif may_stop or request.probes:
        gap = check_gap(header.depth, FIDELITY_CHECKS if may_stop else PROBE_CHECKS)
        layers.update(range(gap, header.depth, gap))
    return tuple(sorted(layers))


def check_gap(depth: int, check_count: int = PROBE_CHECKS) -> int:
    """The layers from one check to the next."""
    return max(FIDELITY_CHECK_LAYERS, math.ceil(depth / check_count))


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
_NUMBER = r"(?:\d++\.?+\d*+ | \.\d++) (?:[eE][+-]?+\d++)?+"
OPERATOR_NAME = "[XYZn] | S[+-] | c[+†]?+"  # Of an operator on one qubit: see ladders.py.
_TERM = re.compile(
    rf"""\s*+ (?P<sign>[+-])?+ \s*+
        (?P<weight>[+-]?+ {_NUMBER} j?+ | \( [+-]?+ {_NUMBER} \s*+ [+-] \s*+ {_NUMBER} j \))?+ \s*+
        (?P<factors>(?: (?:\*\s*+)?+ (?:(?:{OPERATOR_NAME})\d{{1,9}}+ | I\d{{0,9}}+) \s*+)*+)""",
    re.VERBOSE | re.ASCII,
)
_FACTOR = re.compile(rf"(I | {OPERATOR_NAME})(\d+)", re.VERBOSE)
_QUBITS = re.compile(r"(\d{1,9})(?:-(\d{1,9}))?", re.ASCII)
_OBSERVABLE_FIX = 'write Pauli letters with their qubits, as in "X10 Y11" or "0.5 Z0 Z1 - 1.2 X3".'
_OBSERVABLE_FIX += ' Ladder operators are "S+0 S-1" for spins, and "c+0 c1" or "n2" for fermions.'


def observable_name(text: str) -> str:
    """Its key in a result: what stands before "=", or else all of it."""
    return text.rpartition("=")[0].strip() or text


def cut_name(name: str, most_characters: int) -> str:
    """Without the mark, the beginning of an observable would pass for another one."""
    return name if len(name) <= most_characters else name[: most_characters - 1] + "…"


def part_names(name: str) -> tuple[str, str]:
    """The keys of an observable that is not Hermitian. It is read as two that are."""
    return f"Re {name}", f"Im {name}"


@lru_cache(maxsize=1)  # All points of a sweep ask for the same.
def parse_operators(texts: tuple[str, ...], qubit_count: int) -> dict[str, Operator]:
    """By name. With none, Z on every qubit. Callers share the answer, and must not change it."""
    parsed: dict[str, Operator] = {}
    texts = texts or tuple(f"Z{qubit}" for qubit in range(qubit_count))
    sums = _parse_sums([text.rpartition("=")[2] for text in texts], qubit_count)
    for text, terms in zip(texts, sums, strict=True):
        _add_named(parsed, observable_name(text), terms)
    return parsed


@lru_cache(maxsize=1)
def parse_observables(texts: tuple[str, ...], qubit_count: int) -> dict[str, PauliSum]:
    """The same with real weights, by the keys that a result has."""
    parsed: dict[str, PauliSum] = {}
    for name, terms in parse_operators(texts, qubit_count).items():
        if imaginary := [(weight.imag, string) for weight, string in terms if weight.imag]:
            real = [(weight.real, string) for weight, string in terms if weight.real] or [(0.0, ())]
            for key, part in zip(part_names(name), (real, imaginary), strict=True):
                _add_named(parsed, key, part)
        else:
            _add_named(parsed, name, cast(PauliSum, terms))
    return parsed


def _add_named(parsed: dict[str, T], name: str, terms: T) -> None:
    if parsed.setdefault(name, terms) != terms:
        raise BadInput(f"two different observables are named {_quote(name)}.", "rename one of them.")


class _Room:
    """How many terms and letters the observables may still have."""

    def __init__(self, keeps_products_whole: bool) -> None:
        self._terms, self._letters, self.keeps_products_whole = MAX_TERMS, MAX_LETTERS, keeps_products_whole
        self.has_products = False

    @property
    def is_exceeded(self) -> bool:
        return min(self._terms, self._letters) < 0

    def take(self, term_count: int, letters_each: int) -> None:
        self._terms, self._letters = self._terms - term_count, self._letters - term_count * letters_each
        if self.is_exceeded:
            limit = f"{MAX_TERMS:,} terms" if self._terms < 0 else f"{MAX_LETTERS:,} Pauli letters"
            raise BadInput(f"the observables have more than {limit}.", "ask for a correlation table.")

    def written_out(self, product: list[Factor], highest_qubit: int) -> Operator:
        """Writing a string out also takes time in proportion to its highest qubit."""
        self.has_products, count = True, ladders.most_terms(product)
        if self.keeps_products_whole:
            count = min(count, 2**ladders.MOST_LOCAL_FACTORS)
        self.take(count, ladders.most_letters(product) + highest_qubit // 256)
        return ladders.whole_terms(product) if self.keeps_products_whole else ladders.pauli_terms(product)


def parse_observable(text: str, qubit_count: int) -> Operator:
    """Parse a weighted sum of products of Pauli matrices and ladder operators."""
    return _parse_sums([text], qubit_count)[0]


def _parse_sums(texts: Sequence[str], qubit_count: int) -> list[Operator]:
    """Products become Pauli strings if all of those fit, as they share work and cancel. Else they stay whole.

    Stored results have probes and standard errors for just these strings, so the choice must not change.
    """
    room = _Room(keeps_products_whole=False)
    try:
        return [_parse_sum(text, qubit_count, room) for text in texts]
    except BadInput:
        if not (room.is_exceeded and room.has_products):
            raise
    room = _Room(keeps_products_whole=True)
    return [_parse_sum(text, qubit_count, room) for text in texts]


def _parse_sum(text: str, qubit_count: int, room: _Room) -> Operator:
    name, terms, at = f"observable {_quote(text)}", Operator(), 0
    while at < len(text):
        term = _TERM.match(text, at)  # It needs a weight or a factor; and a sign, unless it is the first.
        if not term or not (term["weight"] or term["factors"]) or (at and not term["sign"]):
            raise BadInput(f"{name} makes no sense from {_quote(text[at:])} on.", _OBSERVABLE_FIX)
        factors = [(int(qubit), letter) for letter, qubit in _FACTOR.findall(term["factors"])]
        number = "".join((term["weight"] or "1").split())
        weight = complex(number) if "j" in number else float(number)
        weight = -weight if term["sign"] == "-" else weight
        if all(letter in "IXYZ" for _, letter in factors):
            room.take(1, len(factors))
            _check_qubits(name, [qubit for qubit, _ in factors], qubit_count)
            terms.append((weight, tuple(sorted(factor for factor in factors if factor[1] != "I"))))
        else:
            highest = max(qubit for qubit, _ in factors)
            _check_qubits(name, [highest], qubit_count)
            terms += [(weight * factor, string) for factor, string in room.written_out(factors, highest)]
        at = term.end()
    if not set(text) & set("IXYZScn"):
        raise BadInput(f"{name} has no Pauli letter.", _OBSERVABLE_FIX)
    if not sum(abs(weight.real) + abs(weight.imag) for weight, _ in terms) < MAX_WEIGHT:
        raise BadInput(
            f"{name} has weights that are too large to add up.", f"scale them to below {MAX_WEIGHT:g}."
        )
    return terms if terms and all(isinstance(weight, float) for weight, _ in terms) else _collected(terms)


def _collected(terms: Operator) -> Operator:
    """With each string once, so that what cancels is seen to: S+0 S-1 + S-0 S+1 is Hermitian."""
    by_string, collected = defaultdict(list), Operator()
    for weight, string in terms:
        by_string[string].append(weight)
    for string, weights in by_string.items():
        real, imag = math.fsum(each.real for each in weights), math.fsum(each.imag for each in weights)
        is_real = abs(imag) <= LEAST_IMAGINARY_SHARE * max(
            abs(each.real) + abs(each.imag) for each in weights
        )
        if real or not is_real:
            collected.append((real if is_real else complex(real, imag), string))
    return collected or [(0.0, ())]


def parse_table(text: str, qubit_count: int) -> Table:
    """Parse two Pauli letters and some qubits. Those after a colon are the columns."""
    name = f"correlation table {_quote(text)}"
    fix = 'write two Pauli letters and, unless you want them all, the qubits: "ZZ" or "XY 0-9 20 30".'
    of_rows = ' For a row, put a colon between it and the columns: "ZZ 25 : 0-49".'
    before, colon, after = text.replace(",", " ").partition(":")
    paulis, *words = before.split() or [""]
    if not re.fullmatch("[XYZ]{2}", paulis):
        raise BadInput(f"{name} does not start with two of X, Y and Z.", fix)
    rows, columns = (_parse_qubits(name, each, qubit_count, fix + of_rows) for each in (words, after.split()))
    everything = tuple(range(qubit_count if not rows or (colon and not columns) else 0))
    return Table(paulis, rows or everything, (columns or everything) if colon else ())


def parse_open_qubits(text: str, qubit_count: int) -> tuple[int, ...]:
    """Those of a density matrix."""
    name, fix = (
        f"density matrix {_quote(text)}",
        f'name 1 to {MAX_OPEN_QUBITS} qubits, as in "3 7" or "0-2 9".',
    )
    qubits = _parse_qubits(name, text.replace(",", " ").split(), qubit_count, fix)
    if not 1 <= len(qubits) <= MAX_OPEN_QUBITS:
        raise BadInput(f"{name} has {len(qubits)} qubits.", fix)
    return qubits


def parse_charge(text: str, qubit_count: int) -> Counted:
    """Parse a Pauli letter, unless that is Z, and then some qubits. A lone number is a bond."""
    name = f"charge {_quote(text)}"
    fix = 'give a bond, as in "24" for qubits 0 to 24; or qubits, "0-9 20". To count along X, write "X 0-9".'
    words = text.replace(",", " ").split()
    letter = words.pop(0) if words and words[0] in LETTER_BITS else "Z"
    if not words:
        raise BadInput(f"{name} names no qubits.", fix)
    is_bond = len(words) == 1 and words[0].isdigit()
    return Counted(letter, _parse_qubits(name, [f"0-{words[0]}"] if is_bond else words, qubit_count, fix))


def _parse_qubits(name: str, words: Iterable[str], qubit_count: int, fix: str) -> tuple[int, ...]:
    """Each word is a qubit, or an inclusive range of qubits."""
    qubits: list[int] = []
    for word in words:
        ends = _QUBITS.fullmatch(word)
        if not ends or (first := int(ends[1])) > (last := int(ends[2] or first)):
            raise BadInput(f"{name} has {_quote(word)}, which is neither a qubit nor a range.", fix)
        _check_qubits(name, [last], qubit_count)
        qubits += range(first, last + 1)
        if len(qubits) > qubit_count:
            break  # One of them is repeated.
    _check_qubits(name, qubits, qubit_count, f"name each qubit once: {fix}")
    return tuple(qubits)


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
    if not 0 <= (truncation.threshold or 0) <= 1:
        raise BadInput(
            f"the threshold cannot be {truncation.threshold}.",
            "it is the least share of the weight for a bond's 256th state: from 0 to 1, such as 1e-8.",
        )
    if not 0 <= truncation.most_drift <= MOST_DRIFT:
        raise BadInput(f"the drift cannot be {truncation.drift}.", "leave it out: a tolerance sets it.")
    if truncation.precision not in PRECISIONS:
        raise BadInput(
            f"the precision cannot be {_quote(truncation.precision)}.",
            'choose "auto", which uses single precision only where that is harmless, or "double".',
        )
    if truncation.rule_name not in RULES:
        raise BadInput(
            f"the truncation cannot be {_quote(truncation.rule_name)}.",
            'choose "plain", or "compensated", which gives back the weight that a cut takes.',
        )


def check_update(update: str | None) -> None:
    """Of a new job. Scripts and clients of release 0.3 name the update, of which only "full" is left."""
    if update not in (None, "full"):
        raise BadInput(
            f"the update cannot be {_quote(str(update))}: there are no warm gates any more.",
            "leave it out, also to go on with a run that had them. For speed, give a threshold.",
        )


def _check_shots(request: Request, header: Header) -> None:
    if request.sample_series and not (request.shots and request.wants_series):
        raise BadInput(
            "samples at each point of a series need shots and a series.",
            "give --shots, and --every-layers or --at-barriers.",
        )
    bit_count, point_count = _bits_per_shot(header), _sampled_point_count(request, header)
    most_shots = min(MAX_SHOTS, MAX_SAMPLED_BITS // max(1, bit_count)) // point_count
    if not 0 <= request.shots <= most_shots:
        at_points = f" at each of {point_count:,} points" * (point_count > 1)
        raise BadInput(
            f"cannot take {request.shots:,} samples of {bit_count} qubits or bits{at_points}.",
            f"ask for between 0 and {most_shots:,}.",
        )
    if not 0 <= (request.seed or 0) < 2**64:
        raise BadInput(f"the seed {request.seed} is out of range.", "choose one from 0 to 2**64 - 1.")
    if not 0 <= request.trajectory < 2**62:
        raise BadInput(f"there is no trajectory {request.trajectory}.", "give a shot's number, from 0 on.")


def _check_suits_a_bra(header: Header) -> None:
    if header.is_dynamic:
        raise BadInput(
            "the circuit measures, resets or has noise before its end, so its state has no phase, and no "
            "matrix elements with a bra.",
            "keep the state of one trajectory, and take abs(bondchain.overlap(bra, state)).",
        )
    if header.other_order_layers:
        raise BadInput("this program was not compiled to be read with a bra.", "give the circuit itself.")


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


def _check_qubits(
    name: str, qubits: list[int], qubit_count: int, if_twice: str = "name each qubit once."
) -> None:
    seen = set()
    for qubit in qubits:
        if qubit >= qubit_count:
            raise BadInput(
                f"{name} names qubit {qubit}, but the circuit has {qubit_count}.",
                f"use qubits 0 to {qubit_count - 1}; they count across registers in order of declaration.",
            )
        if qubit in seen:
            raise BadInput(f"{name} names qubit {qubit} twice.", if_twice)
        seen.add(qubit)


def _quote(text: str) -> str:
    return repr(text if len(text) <= 60 else text[:57] + "...")
