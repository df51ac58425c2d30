"""The checker: it holds a record against the promises of tests/promises.md.

    python -m tests.faults.check RECORD_FOLDER [--skew SECONDS]

The checks themselves are in promises/. None of them imports anything of the cluster's code.
"""

import argparse
import random
import sys
from pathlib import Path

from tests.faults import record
from tests.faults.jobs import digest_until, reference, state_digest
from tests.faults.promises import runs, saving, status, strain
from tests.faults.promises.trial import Trial

CHECKS = (
    saving.manifests_are_whole,
    saving.saved_files_exist,
    saving.saved_tensors_are_the_references,
    saving.restarts_use_the_newest_manifest,
    saving.restarts_keep_the_saved_batches,
    saving.each_batch_is_saved_once,
    saving.saved_batches_exist,
    saving.nothing_saved_is_lost,
    saving.no_intact_file_is_deleted_unasked,
    saving.a_failed_extension_takes_nothing,
    saving.copies_are_in_two_racks,
    saving.unsaved_work_is_bounded,
    runs.answers_are_the_references,
    runs.each_site_has_one_owner,
    runs.history_only_grows,
    runs.pauses_are_reported,
    runs.reasons_fit_the_faults,
    runs.a_hand_over_costs_no_rollback,
    runs.members_are_counted,
    runs.a_submission_is_one_run,
    runs.confirmed_runs_end_once,
    runs.no_wrong_refusal,
    runs.nothing_else_went_wrong,
    status.work_resumes_in_time,
    status.running_means_progress,
    status.nothing_runs_on_an_absent_machine,
    status.the_last_status_fits_the_history_and_the_result,
    strain.attacks_are_refused,
    strain.old_runs_are_kept,
    strain.a_calm_cluster_keeps_its_leader,
)


def breaches(trial: Trial) -> list[str]:
    found = (f"{check.__name__}: {breach}" for check in CHECKS for breach in check(trial))
    return list(dict.fromkeys(found))


def audit_the_oracle(trial: Trial, count: int) -> list[str]:
    """Hold the digests that checkpoints were compared with against the command `reference --until`."""
    jobs = {(run, event["gate_index"]): trial.job_at(run, event) for run, event in trial.events("checkpoint")}
    jobs = {place: job for place, job in jobs.items() if not job.rung}  # No option names a rung's drift.
    return [
        f"`reference --until {gate_index}` disagrees with the checker about {run}"
        for run, gate_index in random.Random(0).sample(sorted(jobs), min(count, len(jobs)))
        if digest_until(jobs[run, gate_index], gate_index)
        != state_digest(reference(jobs[run, gate_index]).sites[gate_index])
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--skew", type=float, default=0.0, help="how far the machines' clocks may differ")
    arguments = parser.parse_args()
    trial = Trial(record.read(arguments.folder), arguments.skew)
    found = breaches(trial) + audit_the_oracle(trial, 3)
    print(*found, ", ".join(f"{count:,} {name}" for name, count in trial.counts.items()), sep="\n")
    if found:
        sys.exit(f"{len(found)} breaches")
    if not trial.jobs:
        sys.exit("the record holds no run")


if __name__ == "__main__":
    main()
