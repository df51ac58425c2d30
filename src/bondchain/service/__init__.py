"""What a coordinator serves to people: the API, the dashboard/ and metrics. Plain HTTP is in http/.

    server.py      starting the API beside a coordinator
    endpoints.py   each path of the API
    queries.py     answering about runs, and acting on them
    snapshots.py   statuses that do not wait for a tick
    run_ids.py     from the id in a URL to a job's full id
    pruning.py     erasing leftovers and strays at an operator's word
    assembling.py  putting a result together
    saved_copy.py  reading a saved file, with every byte checked
    endings.py     a finished run's last numbers, if its timeline lacks them
    slow_reads.py  reading those two without holding up a status
    submitting.py  from an upload to a confirmed run
    preparing.py   from an upload's parts to the job's spec and its checked files
    compiling/     whose upload is compiled next, and on which coordinator
    same_job.py    finding a job again when its command makes other files
    checkpoints.py which checkpoint stands for a job
    kept_states.py a run's final state as an input of another job
    upload.py      receiving files
    disk_probe.py  noticing that the disk which takes them hangs
    mending.py     submitting a job again whose files are on no disk
    phases.py      waiting for a run to be confirmed or to end
    tokens.py      who is asking
    progress.py    what a token sees of its own run while the tokens wait
    store_calls.py the store's keys, for an operator on another host
    plain_http.py  keeping tokens from whoever takes a stopped cluster's port
    metrics.py     figures for Prometheus

It may import runtime/ and all that is below it.
"""
