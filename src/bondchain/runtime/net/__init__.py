"""The connections between a cluster's machines.

    stream.py        a connection of mutual TLS, helped by _records.c
    encoding.py      a message as bytes
    peers.py         sending and receiving orders, reports and sites
    precedence.py    which of a node's large messages and copies goes first
    guests.py        how much of a node's memory the messages of guests may take
    copying.py       copying a file to another machine
    link_meter.py    measuring a node's link
    slow_link.py     pretended slow links, for tests and benchmarks
    link_setting.py  the environment variable that asks for those

It may import runtime/disk.py, and whatever runtime/ may.
"""
