# Keeping tokens from whoever takes a stopped cluster's port

## The problem
A one-host cluster speaks plain HTTP on the loopback address, and any login can listen there while it is down. Our client asked the kernel whose socket that is.
That said nothing through `ssh -L`, which is how most people reach such a cluster, nor in a user namespace, nor for a token of 0.1. `curl` and an open dashboard, which asks every 2 s, had no protection.

## Options
| Option | Verdict |
|---|---|
| Leave a process on the port after `cluster down` | It does not outlast a reboot or a kill, and `down` promises to leave nothing |
| New tokens at each start | The guide promises the same tokens, and 40 researchers would need new ones after each reboot |
| A Unix socket in the cluster's folder | Researchers cannot enter that folder, and no browser can use one |
| Only HTTPS | It breaks every program that has the printed URL. Each researcher needs one more file, and a browser shows a warning that people learn to click away, for the thief too |
| Our client moves to TLS by itself, and pins the certificate by the token | It breaks any proxy that reads HTTP |
| The server proves that it knows the token's digest | Chosen for our client. It needs no file, and works for every token that we have ever drawn |
| HTTPS beside HTTP, at the same port | Chosen for `curl`. The first byte tells them apart |
| The dashboard keeps a key that only the running process can read | Chosen. A thief has the port only once that process has ended |

The proof is asked for on the very connection that the token will take. On another one, the cluster could stop in between. It costs one round trip for each connection: a first call took 3.7 to 4.7 ms, against 2.3 to 3.7 (three medians of 200 each, in turn).
Commands with `--dir` skip it where the kernel names the owner, so `bondchain run` pays nothing. Only `cluster up` makes the certificate, for the same reason.

## A wrong guess: that a proof is enough
A thief who holds the port forces the next `cluster up` onto another, and can then pass each challenge on to the real cluster. A tunnel does just the same, so no protocol without encryption tells the two apart.
But a thief can do it only from a port that the cluster has left. So the proof covers the port of the client's URL, and a cluster that has ever moved proves itself only for its present one.
`tests/service/test_plain_http.py` plays that thief.

## What cannot be prevented
- **A program that sends its token to the `http` URL.** `curl` sends the header with its first bytes, before any server has said a word, and no code of ours runs then. The guide shows only `https`.
- **Somebody who types a token into the thief's page.** Over HTTP, the page and all its checks come from whoever has the port. That too needs `https`, with `ca.crt` trusted.
- **A tunnel that leads to the old port, from a local port of the new one's number,** and a tunnel to a cluster whose port was changed by hand or under 0.2. The server cannot know of either. [The first was prevented later](../bugs/security/a-tunnel-to-the-old-port-showed-the-token.md).
- **A proxy that closes each connection** gets the token on a second one, a moment after the proof. **A token that an operator's own program made up** gets no proof, as its id could give a short one away.
