"""Whose upload is compiled next, and where. The compiling itself is in circuit/sandbox/.

    slots.py      whose turn it is
    tasks.py      the kinds of work, which any coordinator can do
    followers.py  having another coordinator do it, so that the leader keeps its cores and its memory

It may import whatever service/ may.
"""
