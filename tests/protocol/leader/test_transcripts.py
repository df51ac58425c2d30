"""The leader's rules, written down as transcripts. transcripts.py explains the commands."""

from tests.protocol.leader.transcripts import play


def test_a_new_leader_adopts_the_attempt():
    script = """
    start machines=3 coordinators=3
        => a coordinator leads in term 1
        => the leader confirms the run
        => the leader lays out attempt 1: 0-3 on n0, 4-7 on n1, 8-11 on n2
    allow layer=4
    wait seconds=2
        => the leader commits the checkpoint at layer 4
    kill_leader
    # The next leader reads the plan from the store, and finds the nodes still following it. Nothing restarts.
    wait seconds=5
        => a coordinator leads in term 2
    allow layer=8
    wait seconds=2
        => the leader commits the checkpoint at layer 8
    """
    assert play(script) == script


def test_a_checkpoint_is_committed_only_with_two_copies():
    script = """
    start machines=3
        => a coordinator leads in term 1
        => the leader confirms the run
        => the leader lays out attempt 1: 0-3 on n0, 4-7 on n1, 8-11 on n2
    block_copies
    allow layer=4
    wait seconds=2
    # Every site is saved, but losing one disk would lose some of them.
    show_disks
        => sites 0-3 at layer 4 are on 1 disk
        => sites 4-7 at layer 4 are on 1 disk
        => sites 8-11 at layer 4 are on 1 disk
    allow_copies
    wait seconds=4
        => the leader commits the checkpoint at layer 4
    """
    assert play(script) == script


def test_a_torn_checkpoint_is_refused():
    script = """
    start machines=3 grace=4
        => a coordinator leads in term 1
        => the leader confirms the run
        => the leader lays out attempt 1: 0-3 on n0, 4-7 on n1, 8-11 on n2
    allow layer=4
    wait seconds=2
        => the leader commits the checkpoint at layer 4
    hang m1
    allow layer=8
    wait seconds=2
    # Sites 4-7 are missing. Their values at layer 4 are safe, but a checkpoint never mixes layers.
    show_disks
        => sites 0-3 at layer 8 are on 2 disks
        => sites 8-11 at layer 8 are on 2 disks
    switch_off m1
    wait seconds=5
        => the leader pauses the run: no answer from n1
        => the leader restarts from layer 4: no answer from n1
        => the leader lays out attempt 2: 0-5 on n0, 6-11 on n2
        => the leader resumes the run
        => the leader commits the checkpoint at layer 8
    """
    assert play(script) == script


def test_a_silent_node_pauses_the_run_and_in_the_end_restarts_it():
    script = """
    start machines=3 grace=6
        => a coordinator leads in term 1
        => the leader confirms the run
        => the leader lays out attempt 1: 0-3 on n0, 4-7 on n1, 8-11 on n2
    allow layer=4
    wait seconds=2
        => the leader commits the checkpoint at layer 4
    # A node that is back within the grace period costs only the wait.
    pause n1
    wait seconds=4
        => the leader pauses the run: no answer from n1
    wake n1
    wait seconds=2
        => the leader resumes the run
    # Its silences now add up to that period, so it is put aside. Its next return need only be brief.
    pause n1
    wait seconds=4
        => the leader lays out attempt 1: 0-5 on n0, 6-11 on n2
        => the leader pauses the run: no answer from n1
    wait seconds=4
        => the leader restarts from layer 4: no answer from n1
        => the leader lays out attempt 2: 0-5 on n0, 6-11 on n2
        => the leader resumes the run
    # It wakes with sites of attempt 1, which count for nothing. It gets new ones once it is steady.
    wake n1
    wait seconds=25
    wait seconds=15
        => the leader lays out attempt 2: 0-3 on n0, 4-7 on n1, 8-11 on n2
    """
    assert play(script) == script


def test_a_node_is_let_go_only_once_its_sites_have_arrived():
    script = """
    start machines=3
        => a coordinator leads in term 1
        => the leader confirms the run
        => the leader lays out attempt 1: 0-3 on n0, 4-7 on n1, 8-11 on n2
    allow layer=4
    wait seconds=2
        => the leader commits the checkpoint at layer 4
    cut m1 m2
    drain m1
    wait seconds=2
        => the leader lays out attempt 1: 0-5 on n0, 6-11 on n2
    # Sites 6 and 7 are on their way to n2, and only n1 can send them again.
    mend m1 m2
    wait seconds=2
        => the leader lets n1 go
    """
    assert play(script) == script


def test_a_run_waits_for_as_long_as_its_checkpoint_stays_out_of_reach():
    script = """
    start machines=4 grace=4
        => a coordinator leads in term 1
        => the leader confirms the run
        => the leader lays out attempt 1: 0-2 on n0, 3-5 on n1, 6-8 on n2, 9-11 on n3
    allow layer=4
    wait seconds=2
        => the leader commits the checkpoint at layer 4
    switch_off m1 m2 m3
    wait seconds=6
        => the leader pauses the run: no answer from n1, n2, n3
        => the leader pauses the run: sites 4-9 are saved only on m1, m2, m3, which cannot be reached
    # However cheap a checkpoint is, it is never given up for being out of reach.
    wait seconds=60
    switch_on m3
    wait seconds=3
        => the leader pauses the run: sites 4-5 are saved only on m1, m2, which cannot be reached
    switch_on m2
    wait seconds=3
        => the leader restarts from layer 4: no answer from n1, n2, n3
        => the leader lays out attempt 2: 0-3 on n0, 4-7 on n2, 8-11 on n3
        => the leader resumes the run
    switch_on m1
    wait seconds=3
        => the leader lays out attempt 2: 0-2 on n0, 3-5 on n1, 6-8 on n2, 9-11 on n3
    """
    assert play(script) == script


def test_a_leader_that_reaches_no_node_hands_over():
    script = """
    start machines=3 coordinators=3
        => a coordinator leads in term 1
        => the leader confirms the run
        => the leader lays out attempt 1: 0-3 on n0, 4-7 on n1, 8-11 on n2
    allow layer=4
    wait seconds=2
        => the leader commits the checkpoint at layer 4
    isolate_leader
    # To this leader all nodes are silent. But the others reach them, so it steps down and restarts nothing.
    wait seconds=8
        => a coordinator leads in term 2
    allow layer=8
    wait seconds=2
        => the leader commits the checkpoint at layer 8
    """
    assert play(script) == script
