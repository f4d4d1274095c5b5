# A manual that can be read

## The problem

Each fix had added a sentence to `docs/`, which had reached 54,500 words on 31 pages in one folder. The usual case was hard to find: recovery was spread over several pages, and the steps of a pilot lay between rules for guards of 0.4.0.
Three lists were kept by hand, and the API's had drifted. It gave readings of loads a twelfth of their true allowance of work, and lacked the fields `no_loan`, `gone` and `elsewhere`.

## Options

| Option | Result |
|---|---|
| Trim each page sentence by sentence | Not tried again. Earlier trims had made the text short for its content, and too compressed to read once |
| Move the rare cases to a reference | It meets the count for the manual, and removes nothing. Used only for tables that people look things up in: keys of files, exit codes, metrics and the rules of bills |
| Write each page again from the usual case, and let messages and `--help` carry the rest | Chosen |
| Render the reference wholly from OpenAPI | Not built. Every field of every answer would be many times longer than the old page, and `/openapi.json` already serves that. The list has only paths, purposes, inputs and roles |

## What came of it

These are counts by `wc -w`, which also counts the bars of tables.

| Part | Before | After |
|---|---|---|
| The operator's pages | 30,400 | 15,500 |
| Reference | 9,200 | 13,300, of which 3,000 are generated |
| Developers' guide | 13,500 | 8,600 |

The reference grew, since it took the operator's tables, and a generated list has one row for each code where the old one grouped them. The promises kept their wording, and gained those that had stood on the pages for limits and meters.

What went: measured figures outside `performance.md`, lists of refusals whose messages say what to do, options that `--help` lists, the inner rules of the guard's sensors and of the roots' caches, and notes on old releases, which are in the changelog.

## What went wrong

The first rewrite had 14,800 words for operators, and had lost behaviour that users rely on, such as when a hall's leaving is enforced. The fault scripts showed it: about 190 of their comments cite the sentence that makes their case a bug.
Reading those against the new pages brought back about 700 words. The comments still quote the wording of their day.

Two words could not be given one meaning without changing what programs see. `ticket` is a hall's secret, and also the value of a warning's severity. `hold` is a node's setting, and also the command `device hold`.
A root's ticket is now just "a file in memory" in the manual, but keeps its name in the code and in one log line.

## The generated lists

A warning's meaning stands in its declaration, a cause's in `api.Causes`, and a call's in its summary. Three tests compare the pages with those, and `go generate ./internal/operator/apiserver` runs the same tests with a flag that writes the pages.
A separate program would have needed a running root to get the schema, which the tests' cluster already provides.
