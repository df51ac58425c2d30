"""The *guard*: it starts a coordinator's etcd member when start_rules.py allows, and keeps it healthy.

A *seat* is a place in etcd's list of members. A *learner* has a seat and copies the log, but has no vote yet.
"""

import logging
import random
import signal
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from functools import partial
from typing import Any

from bondchain.config.cluster import Config
from bondchain.config.keys import load_store_credentials
from bondchain.errors import BadInput
from bondchain.runtime.disk_room import room_of
from bondchain.runtime.net.stream import StreamListener, Trust
from bondchain.runtime.store.etcd import full_disk
from bondchain.runtime.store.etcd.client import EtcdClient, peer_url
from bondchain.runtime.store.etcd.log import (
    IS_BACK,
    IS_GONE,
    LogPosition,
    LogState,
    leave_only_voter,
    read_disk,
)
from bondchain.runtime.store.etcd.origin import OriginNote, last_logged_progress, origin_of
from bondchain.runtime.store.etcd.padding import append_empty_entry
from bondchain.runtime.store.etcd.process import EtcdProcess
from bondchain.runtime.store.etcd.resting_copy import RestingCopy
from bondchain.runtime.store.etcd.room import measure
from bondchain.runtime.store.etcd.start_rules import (
    EtcdPhase,
    EtcdReport,
    StartDecision,
    StartStep,
    choose_founder,
    decide,
)
from bondchain.runtime.store.etcd.store import EtcdStore
from bondchain.runtime.store.etcd.survey import SERVICE, Answer, Question, serve, survey
from bondchain.runtime.store.store import DamagedValue, StoreError
from bondchain.runtime.store.tokens import TOKENS_PREFIX, revoking_all
from bondchain.schemas.status import CoordinatorStatus
from bondchain.system.files import rotate_log
from bondchain.system.memory import is_shortage

log = logging.getLogger(__name__)

_TICK_S = 0.2
_SERVING_TICK_S = 0.5
_ELECTION_S = 3.0  # Without a leader for longer than this, ask the others what is wrong.
# Of its last progress. Others wait for a member that is starting, so one that is stuck must make way.
_SERVE_WITHIN_S = 300.0
_BOUND_WITHIN_S = 1.0  # For each member that is asked. A coordinator that starts waits for this.
_BOUND_EVERY_S = 2.0
_DAMAGED_FOR_S = 30.0  # Then try the disk again: it may only have been full.
_OVERRIDE_FOR_S = 120.0
_TIDY_EVERY_S = 5.0
_CHECK_EVERY_S = 600.0
_CHECK_FOR_S = 2.0  # At a time, so that the guard goes on watching its member.
_LOG_FILES_BYTES = 128 * 2**20  # etcd sets aside two files for its log.
_ROOM_AGAIN_BYTES = 2**22
_SET_ASIDE = (
    "The etcd member of %s has logged a commit that the others' store lacks, so its disk is kept as %s. "
    "If the others serve a backup, that is the newer store. Otherwise it can be removed"
)


class EtcdMember:
    """Call `run` in a thread that lives as long as the coordinator. Any thread may read its public fields."""

    unseat_after_s = 30.0  # A voter silent for this long loses its seat, so that no restart waits for it.
    defragment_from_bytes = 256 * 2**20  # Of unused space in the database file.

    def __init__(
        self,
        config: Config,
        coordinator_name: str,
        status: Callable[[], CoordinatorStatus | None] = lambda: None,
    ) -> None:
        """`status` gives what the survey tells the other coordinators of this one."""
        self._coordinator_status = status
        self.state = "starting"  # One line, for `status`.
        self.voters: tuple[str, ...] = ()  # Their names, as of when this member last served.
        self.resting_copy: RestingCopy | None = None  # While no member in reach runs.
        self._config = config
        self._me = config.coordinator(coordinator_name)
        self._others = [each for each in config.coordinators if each != self._me]
        self._etcd = EtcdProcess(config, self._me)
        self.warning = self._etcd.warning
        self._clients = {each.name: EtcdClient(config, [each]) for each in config.coordinators}
        self._own_client = self._clients[coordinator_name]
        self._others_client = EtcdClient(config, self._others)
        self._own_store, self._origin = EtcdStore(config, [self._me]), OriginNote(self._etcd.data_dir)
        self.trust, host = Trust(load_store_credentials(config)), self._me.host
        self._port = StreamListener(self.trust, config.bind_address(host), host, self._me.etcd_guard_port)

        self._phase = EtcdPhase.STOPPED
        self._override: tuple[list[str], float] | None = None  # Who is given up, and until when.
        # The next three are for rule 6. They must never be kept on the disk, which may be put back.
        self._bound: LogPosition | None = None
        self._backs = ""
        self._may_vote = False  # Whether etcd may have had a vote since it was last started.
        self._crash_count = 0  # In a row, without having served.
        self._damaged_until = 0.0  # Or 0, if this disk has never been found damaged.
        self._was_full = False  # The disk, when etcd last ended.
        self._noted_full: bool | None = None  # What the store has been told of it since etcd started.
        self._started_at = self._led_at = self._next_tidy_at = self._next_check_at = self._next_bound_at = 0.0
        self._progressed_at = 0.0  # When etcd started, or last got more of its copy, or had more checked.
        self._received_bytes = 0
        self._check_from = ""  # The key at which the check of the values goes on.
        self._compact_to = 0  # The revision at the last tidying.
        self._reading_lock = threading.Lock()
        self._last_reading: tuple[float, LogState | None] = 0.0, None  # When it began, and what it found.
        self._silent_since: dict[str, float] = {}  # For each voter that does not answer.

    @property
    def pid(self) -> int | None:
        return self._etcd.pid

    @property
    def serving(self) -> bool:
        """It votes, has a leader, and its values have been checked."""
        return self._phase is EtcdPhase.SERVING

    def run(self, stop: threading.Event) -> None:
        if self.warning:
            log.warning(self.warning)
        self._port.start({SERVICE: partial(serve, self._answer)})
        try:
            while not stop.is_set():
                try:
                    if self._phase is EtcdPhase.STOPPED:
                        self._start_if_allowed()
                    else:
                        self._watch()
                except (StoreError, OSError, BadInput) as error:
                    self._say(f"{self._phase.value}: {error}")
                    stop.wait(_TICK_S * random.random())  # Two that collided should not do so again.
                except (MemoryError, RuntimeError) as error:
                    if not is_shortage(error):
                        raise
                stop.wait(_SERVING_TICK_S if self.serving else _TICK_S)
        finally:
            self._stop("stopped")
            self._port.close()
            for client in (*self._clients.values(), self._others_client):
                client.close()
            self._own_store.close()

    def learn_bound(self) -> None:
        """Rule 6, until we have a vote. A new entry comes after all that this member has ever confirmed."""
        self._next_bound_at = time.monotonic() + _BOUND_EVERY_S
        for client in (self._clients[other.name] for other in self._others):
            with suppress(StoreError):
                _leave_word(client, IS_BACK, self._me.name, needs_quorum=False, timeout_s=_BOUND_WITHIN_S)
                if status := _status(client):
                    self._bound, self._backs = (int(status["raftTerm"]), int(status["raftIndex"])), ""
                    return

    def _keep_bound_recent(self) -> None:
        if self._phase is EtcdPhase.LEARNING and time.monotonic() >= self._next_bound_at:
            self.learn_bound()

    # Talking with the other guards.

    def _answer(self, question: Question) -> Answer:
        if question.give_up is not None:
            log.warning("An operator accepts the loss of writes, and gives up on %s", question.give_up)
            self._override = question.give_up, time.monotonic() + _OVERRIDE_FOR_S
        report = self._report() if question.wants_report else None
        return Answer(self._me.name, self._coordinator_status(), report)

    def _report(self) -> EtcdReport:
        # In this order, so that whoever is told of our backing also gets the last bound and log.
        backs, bound, name, phase = self._backs, self._bound, self._me.name, self._phase
        if phase is EtcdPhase.SERVING:
            return EtcdReport(name, phase)
        try:
            disk = self._read_disk()
        except FileNotFoundError:
            raise  # Its files are changing: better no report than a wrong one.
        except OSError:
            return EtcdReport(name, phase, damaged=True, origin=self._origin.read(), bound=bound, backs=backs)
        seats = {}
        if phase is not EtcdPhase.STOPPED:
            with suppress(StoreError):
                members = self._own_client.get(f"{peer_url(self._me)}/members") or []  # Null while it starts.
                seats = {self._name_of(member): member["id"] for member in members}
        is_damaged = time.monotonic() < self._damaged_until
        is_full = is_damaged and self._was_full
        return EtcdReport(name, phase, disk, is_damaged, seats, self._origin.read(), is_full, bound, backs)

    def _read_disk(self) -> LogState | None:
        """Those who ask during one reading share the next, so that slow ones cannot pile up."""
        asked_s = time.monotonic()
        with self._reading_lock:
            if self._last_reading[0] <= asked_s:
                self._last_reading = time.monotonic(), read_disk(self._etcd.data_dir)
            return self._last_reading[1]

    def _consult(self, *, aloud: bool = True) -> tuple[StartDecision, list[EtcdReport]]:
        """Ask the other guards, and apply the rules. With `aloud`, the reason becomes our `state`."""
        reports = [self._report(), *survey(self._config, self._others)]
        names = [each.name for each in self._config.coordinators]
        decision = decide(self._me.name, names, reports, self._given_up())
        if aloud:
            self._say(decision.reason)
        return decision, reports

    def _given_up(self) -> list[str] | None:
        """None unless the operator has just accepted a loss."""
        given_up, until = self._override or (None, 0.0)
        return given_up if time.monotonic() < until else None

    # Starting.

    def _start_if_allowed(self) -> None:
        decision, reports = self._consult(aloud=False)
        is_idle = decision.step is StartStep.WAIT and all(each.phase is EtcdPhase.STOPPED for each in reports)
        if is_idle and reports[0].disk and not reports[0].damaged:
            self.resting_copy = self.resting_copy or RestingCopy(self._etcd.data_dir)
        else:
            self.resting_copy = None
        if (self._backs or not self._bound) and any(each.phase is EtcdPhase.SERVING for each in reports):
            self.learn_bound()
        if decision.step is StartStep.JOIN and self._has_what_the_others_lack(reports[0]):
            self._say(
                "its disk holds runs that the others' store lacks. If they have a blank or an older "
                f"store, stop them and put theirs back. To give this one up, move {self._etcd.data_dir} away"
            )
            return
        if decision.step is StartStep.JOIN and reports[0].disk and full_disk.is_full(self._me.data_dir):
            self._say("keeps its data, as its disk is full and might take no fresh copy. Make room there")
            return
        self._say(decision.reason)
        match decision.step:
            case StartStep.JOIN:
                self._join(reports)
            case StartStep.RESUME:
                self._start(EtcdPhase.RESUMING, [self._me.name])
            case StartStep.FILL_SEAT:
                running = [each for each in reports if each.seats and each.disk]
                seated = max(running, key=_progress).seats
                self._check_knows(seated)
                self._erase_disk(keep_copy=True)
                self._start(EtcdPhase.RESUMING, list(seated))
            case StartStep.FOUND:
                self._erase_disk(keep_copy=True)
                self._start(EtcdPhase.RESUMING, None)
            case StartStep.FOUND_ANEW:
                self._found_anew(reports)
            case StartStep.BACK:
                self._back(reports)

    def _has_what_the_others_lack(self, own: EtcdReport) -> bool:
        """Rule 5. A store that never had a job may go. Without a note, only the log's length can tell."""
        is_ahead = own.disk is not None and own.disk.applied_index > own.disk.last_index
        if (own.damaged or self._damaged_until or is_ahead) and self._given_up() is not None:
            return False  # What is on an unsound disk is the very loss that the operator has accepted.
        if own.origin:
            with closing(EtcdStore(self._config, self._others)) as store:
                return bool(own.origin.last_job) and not origin_of(store).descends_from(own.origin)
        if own.disk is None or own.damaged:
            return False
        return own.disk.commit_index > int(self._others_client.call("maintenance/status", {})["raftIndex"])

    def _may_be_newer(self) -> bool:
        """Than the others' store, by a commit that came after its note. Most likely that was refused."""
        try:
            term, count = last_logged_progress(self._etcd.data_dir)
        except OSError:
            return False  # Nobody could start a store from this log.
        if not count:
            return False
        with closing(EtcdStore(self._config, self._others)) as store:
            return count > origin_of(store).counts.get(term, 0)

    def _found_anew(self, reports: list[EtcdReport]) -> None:
        """Rules 4 and 6. Our phase stays as it is meanwhile, lest the others start a quorum without us."""
        self._etcd.stop()
        before, now = reports[0].disk, self._read_disk()
        if not before or not now or now.end != before.end:
            self._stop("has heard from a leader after all")  # So the reports are out of date.
            return
        self._say("founds the store anew from its own log")
        last_term = max(now.term, *(each.disk.term for each in reports if each.disk))
        leave_only_voter(self._etcd.data_dir, last_term + 1)
        if all(each.backs == self._me.name for each in reports[1:]):
            self._start(EtcdPhase.RESUMING, [self._me.name])
        else:  # Others may still run. The next decisions stop them, and then start us.
            self._phase = EtcdPhase.STOPPED

    def _back(self, reports: list[EtcdReport]) -> None:
        """Rule 6. It holds until a quorum has taken another write from us, or until we start."""
        founder, has_served = choose_founder(reports), self._phase is EtcdPhase.LEADERLESS
        assert founder is not None
        self._stop(f"lets {founder.name} found the store anew")
        if has_served and (disk := self._read_disk()):
            self._bound = disk.end
        self._backs = founder.name

    def _join(self, reports: list[EtcdReport]) -> None:
        """Rule 1. etcd admits one learner at a time, so we wait for one that lives, and remove any other."""
        call = self._others_client.call
        call("kv/range", {"key": b"any"})  # Do not offer our seat to a quorum that has just ended.
        self.learn_bound()
        members = call("cluster/member/list", {})["members"]
        learning = {report.name for report in reports if report.phase is EtcdPhase.LEARNING}
        for learner in [self._name_of(member) for member in members if member.get("isLearner")]:
            if learner in learning:
                self._say(f"waiting for {learner} to catch up first")
                return
        self._check_knows(self._name_of(member) for member in members if not member.get("isLearner"))
        may_be_newer = self._may_be_newer()
        self._phase = EtcdPhase.LEARNING
        try:
            for member in members:
                if member.get("isLearner") or self._name_of(member) == self._me.name:
                    call("cluster/member/remove", {"ID": member["ID"]})
            seat = {"peerURLs": [peer_url(self._me)], "isLearner": True}
            members = call("cluster/member/add", seat)["members"]
            if may_be_newer:
                log.warning(_SET_ASIDE, self._me.name, self._etcd.set_disk_aside())
            self._erase_disk(keep_copy=False)
            self._start(EtcdPhase.LEARNING, [self._name_of(member) for member in members])
        except BaseException:
            self._phase = EtcdPhase.STOPPED
            raise

    def _check_knows(self, member_names: Iterable[str]) -> None:
        """Raises BadInput. We could not start without their addresses, so we must give nothing up first."""
        for name in member_names:
            self._config.coordinator(name)

    def _erase_disk(self, *, keep_copy: bool) -> None:
        self._etcd.erase_disk(keep_copy=keep_copy)

    def _start(self, phase: EtcdPhase, member_names: list[str] | None) -> None:
        self._may_vote = phase is not EtcdPhase.LEARNING
        if self._may_vote or self._backs:
            self._bound, self._backs = None, ""
        self._etcd.start(member_names)
        self._origin.begin()
        self._phase, self._noted_full = phase, None
        self._started_at = self._led_at = self._next_check_at = self._progressed_at = time.monotonic()
        self._check_from, self._received_bytes = "", 0
        self._silent_since.clear()

    def _stop(self, reason: str) -> None:
        self._etcd.stop()
        self._phase = EtcdPhase.STOPPED
        self._say(reason)

    # Running.

    def _watch(self) -> None:
        if (exit_code := self._etcd.exit_code()) is not None:
            self._note_exit(exit_code)
            return
        if self._is_new and self._is_stuck():
            self._stop("could not catch up, and starts over")
            return
        self._keep_bound_recent()
        status = _status(self._own_client)
        if "leader" not in status:
            self._watch_without_leader()
        elif not (status.get("isLearner") and self._makes_way_for_a_restart()):
            self._watch_with_leader(status)

    @property
    def _is_new(self) -> bool:
        return self._phase in (EtcdPhase.LEARNING, EtcdPhase.RESUMING)

    def _is_stuck(self) -> bool:
        if (received_bytes := self._etcd.received_bytes()) > self._received_bytes:
            self._received_bytes, self._progressed_at = received_bytes, time.monotonic()
        return time.monotonic() > self._progressed_at + _SERVE_WITHIN_S

    def _watch_without_leader(self) -> None:
        if self._phase is EtcdPhase.SERVING:
            self._phase = EtcdPhase.LEADERLESS
            self._say("has no leader")
        if time.monotonic() <= self._led_at + _ELECTION_S:
            return
        decision, reports = self._consult()
        # Consulting can take seconds. A member that was merely slow to start may have a leader by now.
        if decision.step is StartStep.WAIT or "leader" in _status(self._own_client):
            return
        if decision.step is StartStep.STOP:
            self._stop("has no vote and no leader")
        elif decision.step is StartStep.BACK:
            self._back(reports)
        elif decision.step is StartStep.FOUND_ANEW:
            self._found_anew(reports)

    def _watch_with_leader(self, status: dict[str, Any]) -> None:
        self._led_at = time.monotonic()
        if self._led_at >= self._next_check_at and not self._values_are_intact():
            self._damaged_until = time.monotonic() + _DAMAGED_FOR_S
            self._stop("found damaged values on its disk")
        elif self._is_new and self._check_from:
            self._say("checks the values on its disk")
        elif status.get("isLearner"):
            self._may_vote = True
            # etcd refuses this until the learner has caught up.
            self._others_client.call("cluster/member/promote", {"ID": status["header"]["member_id"]})
        elif self._override and not self._has_unseated(self._override[0]):
            self._say("takes the vote from those that were given up")
        else:
            if self._override and self._phase in (EtcdPhase.RESUMING, EtcdPhase.LEADERLESS):
                self._revoke_all_tokens()
            members = self._own_client.call("cluster/member/list", {})["members"]
            voters = {
                self._name_of(member): member["ID"] for member in members if not member.get("isLearner")
            }
            self.voters = tuple(sorted(voters))
            with suppress(StoreError):  # A store that is full must still be tidied.
                self._origin.update(self._own_store, self._own_client)
            self._watch_disk(status)
            self._phase, self._override, self._crash_count = EtcdPhase.SERVING, None, 0
            self._was_full, self._bound = False, None
            self._say("serving")
            if self._led_at >= self._next_tidy_at:
                self._next_tidy_at = self._led_at + _TIDY_EVERY_S
                self._tidy(status)
            if _leads(status):
                self._unseat_silent_voter(voters)
            else:
                self._silent_since.clear()
            if self._can_take_snapshots_again():
                self._stop("has room again, and starts over with its usual settings")

    def _watch_disk(self, status: dict[str, Any]) -> None:
        full_disk.hold_room_for_database(self._etcd.data_dir, int(status["dbSize"]))
        if (is_full := full_disk.is_full(self._me.data_dir)) != self._noted_full:
            with suppress(StoreError):
                self._own_store.note_disk(self._me.name, is_full=is_full)
                self._noted_full = is_full

    def _can_take_snapshots_again(self) -> bool:
        """That takes a restart, which might wait for any voter that is missing."""
        if not self._etcd.puts_off_snapshots or full_disk.is_full(self._me.data_dir, _ROOM_AGAIN_BYTES):
            return False
        statuses = [_status(client) for name, client in self._clients.items() if name in self.voters]
        return len(statuses) > 1 and all(statuses)

    def _revoke_all_tokens(self) -> None:
        """The writes whose loss the operator has accepted may have revoked any of them."""
        if changes := revoking_all(self._own_store.read(TOKENS_PREFIX)):
            self._own_store.overrule(changes)
            log.warning("All researchers' tokens are revoked, as a loss of writes was accepted")

    def _has_unseated(self, given_up: list[str]) -> bool:
        """Until our own disk shows that they have no vote, the next restart would wait for them again."""
        call, kept_ids = self._own_client.call, set()
        for name in given_up:
            _leave_word(self._own_client, IS_GONE, name)
        for member in call("cluster/member/list", {})["members"]:
            if self._name_of(member) in given_up and not _status(self._clients[self._name_of(member)]):
                call("cluster/member/remove", {"ID": member["ID"]})
            else:
                kept_ids.add(int(member["ID"]))
        append_empty_entry(self._own_client)  # What is committed reaches the disk with the next write.
        disk = read_disk(self._etcd.data_dir)
        return disk is not None and disk.committed_voters | disk.latest_voters <= kept_ids

    def _makes_way_for_a_restart(self) -> bool:
        """A learner calls no elections, so it goes on naming a leader that is long gone. Ask the others."""
        if time.monotonic() > self._started_at + _ELECTION_S:
            decision, reports = self._consult(aloud=False)
            if decision.step is StartStep.STOP:
                self._stop("has no vote, and the voters have lost their quorum")
            elif decision.step is StartStep.BACK:
                self._back(reports)
        return self._phase is EtcdPhase.STOPPED

    def _note_exit(self, exit_code: int) -> None:
        if self._may_vote:
            self._bound = None
        has_crashed = exit_code not in (0, -signal.SIGKILL, -signal.SIGTERM)
        if self._phase is EtcdPhase.RESUMING and has_crashed:
            self._crash_count += 1
            if self._crash_count >= 2:
                self._damaged_until = time.monotonic() + _DAMAGED_FOR_S
        self._was_full = has_crashed and room_of(self._me.data_dir).free_bytes < _LOG_FILES_BYTES
        cause = ", and its disk is full. Make room there" if self._was_full else ""
        self._stop(f"etcd ended with code {exit_code}{cause}: see {self._etcd.log_path}")

    def lacking_bytes(self) -> int:
        """The room that etcd is refused, or for want of which it has ended. Any thread may ask."""
        if self._was_full:
            return max(0, _LOG_FILES_BYTES - room_of(self._me.data_dir).free_bytes)
        return _ROOM_AGAIN_BYTES * full_disk.is_full(self._me.data_dir)

    def _values_are_intact(self) -> bool:
        """Damage that etcd cannot see would spread to each learner that copies this disk.

        One call may check only a part, and then leaves `_check_from` set.
        """
        until_s = time.monotonic() + _CHECK_FOR_S
        with closing(EtcdStore(self._config, [self._me])) as store:
            try:
                for page in store.pages("", stale=True, start=self._check_from):  # Reading a value checks it.
                    self._check_from, self._progressed_at = next(reversed(page)) + "\0", time.monotonic()
                    if self._progressed_at > until_s:
                        return True
                store.check_keys()
            except StoreError as error:
                if isinstance(error, DamagedValue) or isinstance(error.__cause__, DamagedValue):
                    return False
                raise
        self._check_from, self._next_check_at = "", time.monotonic() + _CHECK_EVERY_S
        return True

    def _tidy(self, status: dict[str, Any]) -> None:
        """Only a backup reads old revisions. Compacting frees their pages; defragmenting shrinks the file."""
        call = self._own_client.call
        rotate_log(self._etcd.log_path)
        compact_to, self._compact_to = self._compact_to, int(status["header"]["revision"])
        used_bytes = int(status["dbSizeInUse"])
        is_mostly_unused = int(status["dbSize"]) - used_bytes > max(used_bytes, self.defragment_from_bytes)
        has_room_for_a_copy = not full_disk.is_full(self._me.data_dir)
        if has_room_for_a_copy and (is_mostly_unused or measure(self._own_client).needs_defragmenting):
            call("maintenance/defragment", {}, needs_quorum=False, timeout_s=60)
        if not _leads(status):
            return
        if compact_to and not self._own_store.is_being_backed_up():
            with suppress(StoreError):  # Refused when nothing has been written since the last time.
                call("kv/compaction", {"revision": compact_to})
        if status.get("errors"):  # A full store stays read-only until told otherwise, and will say so again.
            for alarm in call("maintenance/alarm", {"action": "GET"}).get("alarms", []):
                if alarm["alarm"] == "NOSPACE":
                    call("maintenance/alarm", alarm | {"action": "DEACTIVATE"})

    def _unseat_silent_voter(self, voters: dict[str, str]) -> None:
        """Only etcd's leader does this, and it always leaves a majority of the coordinators seated."""
        self._silent_since = {
            name: self._silent_since.get(name, time.monotonic())
            for name, client in self._clients.items()
            if name in voters and not _status(client)
        }
        leaves_a_majority = len(voters) - 1 > len(self._clients) // 2
        for name, since in self._silent_since.items():
            if leaves_a_majority and time.monotonic() - since > self.unseat_after_s:
                log.warning("The etcd member of %s is silent, and loses its vote until it returns", name)
                _leave_word(self._own_client, IS_GONE, name)
                self._own_client.call("cluster/member/remove", {"ID": voters[name]})
                return

    def _name_of(self, member: dict[str, Any]) -> str:
        """etcd learns a member's name only once it has started, and its address may be out of date."""
        at_address = [each.name for each in self._config.coordinators if peer_url(each) in member["peerURLs"]]
        return at_address[0] if at_address else str(member.get("name"))

    def _say(self, state: str) -> None:
        if state != self.state:
            log.info("etcd member %s: %s", self._me.name, state)
        self.state = state


def _status(client: EtcdClient) -> dict[str, Any]:
    """Empty if the member does not answer, as it does not between its start and its first quorum."""
    try:
        return dict(client.call("maintenance/status", {}, needs_quorum=False, timeout_s=1))
    except StoreError:
        return {}


def _leave_word(client: EtcdClient, word: bytes, name: str, **options: Any) -> None:
    client.call("kv/deleterange", {"key": word + name.encode()}, **options)


def _leads(status: dict[str, Any]) -> bool:
    return bool(status["leader"] == status["header"]["member_id"])


def _progress(report: EtcdReport) -> tuple[int, ...]:
    return report.disk.progress if report.disk else ()
