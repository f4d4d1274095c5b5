#!/bin/bash
# A user names a job `a;=1+1;`, and its CSV file is read with semicolons as the separator, which is the default of spreadsheets in much of Europe.
# Right: "a name that a spreadsheet would misread begins with an apostrophe" (docs/reference/bills.md). No cell of a user's making is a formula.
# Wrong: the name is only quoted. Quotes count only at the start of a cell, and with semicolons the cell begins with the job's id, so `=1+1` is a cell of its own.
# CONTROL=1 names the job `=1+1`.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"
name='a;=1+1;'; [ -z "$CONTROL" ] || name='=1+1'
up; wl job start 7 n01 --name "$name" >/dev/null || unfit "the job did not start"
{ wl job list --csv >"$D/jobs.csv" && grep -F '=1+1' "$D/jobs.csv"; } || unfit "the job is not listed"
python3 -c 'import csv, sys
formulas = [cell for separator in ",;" for row in csv.reader(open(sys.argv[1]), delimiter=separator) for cell in row if cell.startswith("=")]
print("formulas:", formulas); sys.exit(bool(formulas))' "$D/jobs.csv"
