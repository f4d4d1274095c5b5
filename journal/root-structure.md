# How is the root kept from forgetting a term or a case?

`root/state` had 15,000 lines, 561 methods on one type and no assertion. A kind of request appeared in up to 21 files, and 15 sums of watts were combined by hand. Most new ways past the cap were one sum that forgot one term.

## Done

| Step | What it found |
|---|---|
| `maydraw.go` alone says what machines may draw | A leaving, a joining and a later limit had each left out quarantined devices |
| Each kind of request has one row, whose columns the compiler and a test demand | Two lists of urgent calls had drifted: a follower forwarded a change of a named limit behind other calls' bytes |
| The simulator recounts every total after every entry | Nothing, in its tests and 820 fresh seeds of seven kinds. So the running totals were sound, and the bugs were in how callers combined them |
| Dating and the following of jobs are in `bookkeeping`, and the table of jobs in `seating`; see [the book's desk](the-books-desk.md) | Nothing wrong. The table is recounted after every entry too. `state` lost 1,500 lines |

The rows took the place of a dozen lists and three switches. The wording of a request stays in `overview`, since it needs the API's formats; a test demands it for each kind.
Previews and cautions still test the kind, and the replays of formats 1 and 2 always will.

## Not done: splitting the rest by subject

We measured what could leave `root/state`, by the lines that belong to each type.

| Owner | Lines |
|---|---|
| Methods of `State` | 7,200 |
| Plain functions and constants | 1,600 |
| The replays of formats 1 and 2 | 1,000 |
| Dating runs (`timeline`, `listDater`) | 660 |
| The schedule, its limits and its loads | 450 |
| `Node`, `Job`, `Enclave`, `Circuit` and `Hall` | 830 |

So moving every other type out would still leave over 7,000 lines. A package of 5,000 needs the planners themselves divided, each with its own part of the state. That touches most files, and was not tried beside other changes to them.
In `internal/root`, the methods of `leader`, `Root` and `enclave` are 3,000 of 5,900 lines, and each of the three uses the other two.
