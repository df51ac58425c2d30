"""Takes away the system calls that reach beyond a process, and that Landlock does not govern.

With Landlock alone, a process can still change the mode of any file that its login owns, connect to a Unix
socket, or lower another process's limits. This is a filter for seccomp (`man 2 seccomp`), in classic BPF.
In place of Landlock, it can also take away all calls that reach a file by its name.
"""

import os
import platform
import struct

# Each call's number on x86-64 and on ARM64. None where there is no such call.
_REFUSED = {
    "socket": (41, 198),
    "connect": (42, 203),
    "socketpair": (53, 199),
    "truncate": (76, 45),
    "chmod": (90, None),
    "fchmod": (91, 52),
    "fchmodat": (268, 53),
    "chown": (92, None),
    "fchown": (93, 55),
    "lchown": (94, None),
    "fchownat": (260, 54),
    "utime": (132, None),
    "utimes": (235, None),
    "futimesat": (261, None),
    "utimensat": (280, 88),
    "setxattr": (188, 5),
    "lsetxattr": (189, 6),
    "fsetxattr": (190, 7),
    "removexattr": (197, 14),
    "lremovexattr": (198, 15),
    "fremovexattr": (199, 16),
    "ptrace": (101, 117),
    "process_vm_readv": (310, 270),
    "process_vm_writev": (311, 271),
    "pidfd_open": (434, 434),
    "pidfd_send_signal": (424, 424),
    "tkill": (200, 130),
    "rt_sigqueueinfo": (129, 138),
    "rt_tgsigqueueinfo": (297, 240),
    "setpriority": (141, 140),
    "ioprio_set": (251, 30),
    "sched_setattr": (314, 274),
    "shmget": (29, 194),
    "shmat": (30, 196),
    "shmctl": (31, 195),
    "semget": (64, 190),
    "semop": (65, 193),
    "semctl": (66, 191),
    "semtimedop": (220, 192),
    "msgget": (68, 186),
    "msgsnd": (69, 189),
    "msgrcv": (70, 188),
    "msgctl": (71, 187),
    "mq_open": (240, 180),
    "mq_unlink": (241, 181),
    "add_key": (248, 217),
    "request_key": (249, 218),
    "keyctl": (250, 219),
    "unshare": (272, 97),
    "setns": (308, 268),
    "bpf": (321, 280),
    "perf_event_open": (298, 241),
    "migrate_pages": (256, 238),
    "move_pages": (279, 239),
    "inotify_add_watch": (254, 27),
    "fanotify_init": (300, 262),
    "memfd_create": (319, 279),  # Its pages would not count towards the limit on memory.
    "fork": (57, None),  # A child would have limits of its own, and outlive them.
    "vfork": (58, None),
    "io_uring_setup": (425, 425),  # It would make the other calls on the process's behalf.
}
# With a broker, these go to it: see broker.py.
_BROKERED = {
    "open": (2, None),
    "openat": (257, 56),
    "unlink": (87, None),
    "unlinkat": (263, 35),
    "rename": (82, None),
    "renameat": (264, 38),
}
# And these are refused too. What is left can only ask whether a file exists, and for its size and the like.
_REFUSED_WITH_A_BROKER = {
    "creat": (85, None),
    "renameat2": (316, 276),
    "mkdir": (83, None),
    "mkdirat": (258, 34),
    "rmdir": (84, None),
    "link": (86, None),
    "linkat": (265, 37),
    "symlink": (88, None),
    "symlinkat": (266, 36),
    "mknod": (133, None),
    "mknodat": (259, 33),
    "execve": (59, 221),
    "execveat": (322, 281),
    "uselib": (134, None),
    "chdir": (80, 49),  # A relative path must mean the same to the broker.
    "fchdir": (81, 50),
    "pidfd_getfd": (438, 438),
    # The rest are for a cluster that runs as root.
    "open_by_handle_at": (304, 265),
    "chroot": (161, 51),
    "pivot_root": (155, 41),
    "mount": (165, 40),
    "umount2": (166, 39),
    "open_tree": (428, 428),
    "move_mount": (429, 429),
    "fsopen": (430, 430),
    "fspick": (433, 433),
    "mount_setattr": (442, 442),
    "acct": (163, 89),
    "swapon": (167, 224),
}
# These are allowed if their first argument is the process's own id. For the second group, 0 means the same.
_ONLY_FOR_OWN_ID = {"kill": (62, 129), "tgkill": (234, 131)}
_ONLY_FOR_ITSELF = {
    "prlimit64": (302, 261),
    "sched_setparam": (142, 118),
    "sched_setscheduler": (144, 119),
    "sched_setaffinity": (203, 122),
}
# These are refused for some values of their second argument: those that have signals sent to another process
# (F_SETOWN, F_SETOWN_EX, FIOSETOWN and SIOCSPGRP), and that which types into a terminal (TIOCSTI).
_REFUSED_COMMANDS = {(72, 25): (8, 15), (16, 29): (0x8901, 0x8902, 0x5412)}  # For fcntl, and for ioctl.
# Only a thread may be made. The flags of clone3 are out of a filter's sight, so it seems not to exist.
_CLONE, _CLONE3, _CLONE_THREAD = (56, 220), 435, 0x10000
# Before Linux 6.2, Landlock lets O_TRUNC empty a file that is not opened for writing. The flags of openat2
# are out of sight too. For open and openat, this gives the place of the flags among the arguments.
_OPENS: dict[tuple[int, int | None], int] = {(2, None): 1, (257, 56): 2}
_OPENAT2 = 437
_FIRST_UNKNOWN = 452  # This is fchmodat2. It and all later calls seem not to exist, as on Linux 6.5.

_PROCESSORS = {"x86_64": (0, 0xC000003E), "aarch64": (1, 0xC00000B7)}  # The column above, and Linux's id.
_LOAD, _IF_EQUAL, _IF_AT_LEAST, _IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x35, 0x45, 0x06
_NUMBER, _PROCESSOR, _FIRST_ARGUMENT, _SECOND_ARGUMENT = 0, 4, 16, 24  # Offsets in what a filter is shown.
_AND, _ARGUMENT_BYTES = 0x54, 8
_ALLOW, _TRAP, _NOT_PERMITTED, _NO_SUCH_CALL = 0x7FFF0000, 0x30000, 0x50000 | 1, 0x50000 | 38
INSTRUCTION = struct.Struct("HBBI")  # Its code, how many to skip if true and if false, and its operand.


def filter_for_this_process(has_broker: bool) -> bytes:
    """Empty on a processor whose numbers we do not know."""
    if platform.machine() not in _PROCESSORS:
        return b""
    column, processor = _PROCESSORS[platform.machine()]
    steps = [(_LOAD, 0, 0, _PROCESSOR), (_IF_EQUAL, 1, 0, processor), (_RETURN, 0, 0, _NO_SUCH_CALL)]
    steps += [(_LOAD, 0, 0, _NUMBER), (_IF_AT_LEAST, 0, 1, _FIRST_UNKNOWN), (_RETURN, 0, 0, _NO_SUCH_CALL)]
    verdicts = [(_REFUSED, _NOT_PERMITTED)]
    if has_broker:
        verdicts += [(_REFUSED_WITH_A_BROKER, _NOT_PERMITTED), (_BROKERED, _TRAP)]
    for table, verdict in verdicts:
        for numbers in table.values():
            if (number := numbers[column]) is not None:
                steps += [(_IF_EQUAL, 0, 1, number), (_RETURN, 0, 0, verdict)]
    for calls, own_ids in (_ONLY_FOR_OWN_ID, [os.getpid()]), (_ONLY_FOR_ITSELF, [os.getpid(), 0]):
        check = [(_LOAD, 0, 0, _FIRST_ARGUMENT)]
        for own_id in own_ids:
            check += [(_IF_EQUAL, 0, 1, own_id), (_RETURN, 0, 0, _ALLOW)]
        check.append((_RETURN, 0, 0, _NOT_PERMITTED))
        for own_numbers in calls.values():
            steps += [(_IF_EQUAL, 0, len(check), own_numbers[column]), *check]
    for own_numbers, commands in _REFUSED_COMMANDS.items():
        check = [(_LOAD, 0, 0, _SECOND_ARGUMENT)]
        for command in commands:
            check += [(_IF_EQUAL, 0, 1, command), (_RETURN, 0, 0, _NOT_PERMITTED)]
        steps += [(_IF_EQUAL, 0, len(check) + 1, own_numbers[column]), *check, (_RETURN, 0, 0, _ALLOW)]
    for numbers, place in _OPENS.items():
        if (number := numbers[column]) is not None:
            check = [(_LOAD, 0, 0, _FIRST_ARGUMENT + place * _ARGUMENT_BYTES)]
            check += [(_AND, 0, 0, os.O_TRUNC | os.O_ACCMODE)]
            for access in os.O_RDONLY, os.O_ACCMODE:  # The second is neither for reading nor for writing.
                check += [(_IF_EQUAL, 0, 1, os.O_TRUNC | access), (_RETURN, 0, 0, _NOT_PERMITTED)]
            steps += [(_IF_EQUAL, 0, len(check) + 1, number), *check, (_RETURN, 0, 0, _ALLOW)]
    for number in _CLONE3, _OPENAT2:
        steps += [(_IF_EQUAL, 0, 1, number), (_RETURN, 0, 0, _NO_SUCH_CALL)]
    steps += [(_IF_EQUAL, 0, 3, _CLONE[column]), (_LOAD, 0, 0, _FIRST_ARGUMENT)]
    steps += [(_IF_ANY_BIT, 1, 0, _CLONE_THREAD), (_RETURN, 0, 0, _NOT_PERMITTED)]
    return b"".join(INSTRUCTION.pack(*step) for step in [*steps, (_RETURN, 0, 0, _ALLOW)])
