# A command on Slurm's login host destroyed confirmed commits

**How it showed.** The coordinator ran on one host, and `status --dir` on another. Status called the sound store damaged, and advised `store accept-loss`. With `--yes`, five of six confirmed commits were gone.

**Found by.** Holding our assumptions against SQLite's documents, and then a mock of the second host: hard links to the store's files, with an older copy of `-shm`. No real shared file system was tried.

**Cause.** The index of SQLite's log is shared memory, which two hosts do not share. Our record of the last confirmed revision is a plain file, which they do. So the store seemed to lack commits.
And `accept-loss` took no lock, and wrote to the log from where the old index ended.

**Fix.** Each writer locks one byte of the log, at a place that is a hash of its kernel's boot id and the index's inode (`runtime/store/writers.py`). A reader looks for locks elsewhere in the file,
before and after it reads. If there is one, the command asks the API for the keys. A read that ignores the log (`immutable=1`) is dropped if there is any writer at all.
`accept-loss` takes the folder's lock, and refuses beside any writer.

| Option | Why not |
|---|---|
| Always ask the API while the cluster runs | `status --dir` and `verify --dir` would stop working when the coordinator hangs, which is when they are wanted |
| Go by the host's name in a file | Containers share memory under different names, and the file outlives its writer |
| Ask for SQLite's own lock on the database | Two readers take each other for writers. And closing any handle of that file drops the process's locks |

**Tests.** `tests/runtime/store/test_writers.py`.

**Cost.** While the coordinator does not answer, a command on another host has no status to give. Release 0.2 takes no such lock, so only the folder's lock guards its store.
