# A notice goes to confirmed data first, and never to what cannot end

## The problem

The leader knew neither when a notice ends nor how a fetch gets on, and could not call one off. Each fixed wait that stood in for this lost data somewhere:
[30 s for the last checkpoint](../bugs/notice/kept-states-gave-way-to-a-hopeless-checkpoint.md), and [15 s before a second receiver](../bugs/notice/crawling-receivers-used-up-the-notice.md).

## The design

Reports have the notice that is left, and each fetch's bytes and pace. Orders can call a fetch off. Both work at the socket, as one frame of 1 MiB can take a whole notice.

| Order | Last copies of | The next checkpoint waits for them |
|---|---|---|
| 1 | Circuits, results, kept states and the checkpoints of runs that rest | While any byte has arrived in 6 s |
| 2 | The newest checkpoint of a run under way | Likewise, unless [half of the notice has shown](../bugs/notice/a-confirmed-checkpoint-was-called-hopeless-too-soon.md) that they cannot arrive |
| 3 | Older checkpoints, and then unconfirmed ones | No |

## The options

Those without a result were judged from the code.

| Question | Option | Verdict |
|---|---|---|
| States or the last checkpoint? | The checkpoint first, if both seem to fit | If both fit, the order gains nothing. If the estimate is wrong, it loses confirmed data |
| | All confirmed files first, always | Many workers save to each other in seconds, while the coordinators need minutes to take one checkpoint. Each stop of a large job would roll it back |
| | The checkpoint first, if the states cannot all be saved anyway | It keeps the work, and loses more of the states |
| | **The table above** | Chosen |
| Whose link is slow? | The links' measured speeds | Only nodes that compute measure them, and seldom |
| | **Let all idle receivers race for 1.5 s** | Chosen. A round costs the same however many take part |
| Where does a waiting file go? | To the next receiver by its hash | Tried. It went round four crawling receivers for ever, as their places were taken by fetches that the leader no longer counted |
| | **To one with a free place that has delivered** | Chosen |
| Which fetches are called off? | Those from a leaver's address | Tried. One that took the same bytes from a staying machine kept its place |
| | **Those of a leaver's files that have not been ordered for 1 s** | Chosen |

## What is left

- A hand-over [waits for last copies](../bugs/notice/handed-over-sites-crowded-out-last-copies.md), [even if it has begun](../bugs/notice/a-begun-hand-over-crowded-out-last-copies.md), and so may not end in time.
- Drains and the repair of strays have time, and keep their rare races with nothing called off.
- Rescued copies stay until their run or checkpoint is deleted. The next stop then need not copy them. [A nearly full disk now loses them](../bugs/disks/rescued-states-kept-the-coordinators-disk-full.md).
