# `lab import` misread files that sites export

**Found by** earlier tests of the importer, with files written as sites export them.

| how it showed | cause | fix |
|---|---|---|
| Nine jobs, eight of them an array's tasks, became two | Rows with one id and size that overlapped were always taken for repeats | `repeats.go` reads a column of tasks and `NodeList`, then weighs the file's signs, and refuses if they are unclear |
| Jobs of two clusters became one, or shared nodes | `Cluster` was not read | Ids and node names count within their cluster |
| Temperatures were read as watts, and a whole was averaged with its parts | Columns that were not read could tell series apart | `series.go` looks at every column of text, and refuses with its name |
| `watt_hours` was read as rising power | Any name with "watt" was power | `quantity.go` knows the names of other quantities |
| `--power-column` did not find a second table, and a column `value` was "not a format" | The header was looked for once, without the columns asked for | The search goes from the best header to any with a time |
| A line break in `SubmitLine` was called "cut off" | A short row had one explanation | The refusal names the columns of free text |
| `--priority a=high,a=low` kept the last | The flag was a map | It is a list, and a conflict is refused |

**Tests:** `TestAFileIsReadRightOrRefusedForItsCause`, `TestRepeatsAreToldFromTasks` and `TestImportRefusesTwoPrioritiesForAPartition`.

**What failed:** the first version weighed the signs of an array even where each task had an id of its own, and counted repeated tasks twice.

**Cost:** some files that imported before are refused, among them one whose nodes are in a column of unknown name and differ more than twofold, until
`--node-column` names it. Energy is not turned into power. Series that only a column of numbers tells apart, and parts that draw over half as much as a whole
with an unknown name, are still averaged.

**Later,** an independent test of this fix, by a model, showed that a column `unit` was believed only beside a column with a vague name, and that `whr` and `watt_secs`
were missing from a list of spellings (`import-ignores-unit`). A column that names the series now always counts, and one pattern describes a power times a time.
