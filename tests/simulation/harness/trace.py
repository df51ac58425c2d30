"""One step of a state machine, in words."""

from msgspec.structs import astuple

from bondchain.protocol import groups
from bondchain.protocol.effects import Commit, Committed, Deposed, Elected, Quit, Send
from bondchain.protocol.leader.commands import Submit
from bondchain.protocol.leader.coordinator import Ask
from bondchain.protocol.messages import Envelope, OldValues, Orders, Ping, Report, sites_in
from bondchain.protocol.tasks import Task, TaskDone


def describe(event, effects):
    lines = [f"<- {words}"] if (words := _words(event)) else []
    return lines + [f"   => {_words(effect)}" for effect in effects]


def _words(thing):
    match thing:
        case Send(address, message):
            return f"to {address}: {_words(message)}"
        case Envelope():
            link = f"{thing.run} attempt={thing.attempt} from={thing.sender} {thing.lane}"
            return f"packet {link} {_packet(thing.packet)}"
        case Orders():
            runs = [
                f"{each.run} horizon={each.horizon}" + (f" plan={each.plan.version}" if each.plan else "")
                for each in thing.assignments
            ]
            ordered = thing.file_orders.transfers if thing.file_orders else ()
            transfers = [f"fetch {short(transfer.name)}" for transfer in ordered]
            return f"orders {thing.sequence_number} {'; '.join(runs + transfers)}"
        case Ping():
            return f"ping from {thing.sender}"
        case Report():
            runs = [
                f"{each.run} plan={each.version} "
                + (f"sites={each.sites[:, 0].tolist()} layers={each.sites[:, 3].tolist()}" * each.loaded)
                + (each.failure.text if each.failure else "")
                for each in thing.runs
            ]
            files = [f"{len(thing.inventory.added)} more files"] if thing.inventory else []
            return f"report of {thing.identity.name} echo={thing.echo} {'; '.join(runs + files)}"
        case TaskDone(task, Exception() as error):
            return f"{type(task).__name__} failed: {error}"
        case TaskDone(task):
            return f"{type(task).__name__} done"
        case Task():
            return f"start {type(thing).__name__} {thing.place or thing.run}".strip()
        case Elected() | Commit() | Committed():
            return f"{type(thing).__name__.lower()} term={thing.term}"
        case Ask():
            return "asked to submit" if isinstance(thing.command, Submit) else f"asked to {thing.command}"
        case Deposed() | Quit():
            return type(thing).__name__.lower()
    return ""


def _packet(packet):
    payload, acknowledged = packet.payload, f"ack={packet.received}"
    if payload is None:
        return acknowledged
    if isinstance(payload, OldValues):
        return f"#{packet.number} {len(payload.sites)} old values at layer {payload.layer} {acknowledged}"
    if sites := [f"site={each.site.index} clock={each.site.clock}" for each in sites_in(payload)]:
        return f"#{packet.number} {' '.join(sites)} {acknowledged}"
    if isinstance(payload, groups.GroupPayload):
        return f"#{packet.number} {_of_group(payload)} {acknowledged}"
    return f"#{packet.number} {type(payload.piece.body).__name__} site={payload.piece.site} {acknowledged}"


def _of_group(payload):
    match payload:
        case groups.Compute(orders):
            about = [tuple(astuple(order.name)) for order in orders]
        case groups.PartReport(report):
            about = f"{type(report).__name__} {astuple(report.name)}"
        case groups.FetchBlocks() | groups.Blocks():
            about = f"token={payload.token}"
        case groups.Release(names):
            about = list(map(astuple, names))
        case groups.Gather(site):
            about = f"site={site.index} clock={site.clock}"
        case _:
            about = getattr(payload, "name", "")
    return f"{type(payload).__name__} {about}"


def short(name):
    folder, _, content = name.rpartition("/")
    return f"{folder}/{content[:6]}"
