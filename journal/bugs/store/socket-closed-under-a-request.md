# A socket to etcd was closed under a request

**How it showed.** In 1 of 18 tries, `test_five_members_with_two_laggards_and_two_bad_disks` was told that the store's keys are damaged. It had just used them.

**Found by.** An existing test, which failed now and then.

**Likely cause.** A request to a slow member stays open in its thread after another member has answered. Closing the client closed that socket. The next file to be
opened, a key, got its number, and the thread read from it. That is the only way that was found for an intact file to read wrong; it was not caught in the act.

**Fix.** The last request to end closes the connections (`runtime/store/etcd/client.py`).

**Test.** `test_a_client_that_is_closed_leaves_a_request_its_socket_until_it_ends`.

**Cost.** A closed client may keep its sockets for as long as a request's timeout.
