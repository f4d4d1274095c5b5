#!/bin/bash
# Three jobs run. The start notice of one came 4 s late. Between two pages of a search, its scheduler dates that start, as both connectors do.
# Right: a search lists each run once, and "a corrected run keeps its place" (docs/reference/bills.md, Lists and totals).
# Wrong: running jobs are placed by their starts, so the job that was on the first page moves behind the cursor, and is listed again.
# CONTROL=1 sends the date before the first page.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/apilib.sh"
up; api <<'END'
scheduler, reader = Client(token('slurm', 'scheduler')), Client()
def ok(answer):
    assert answer[0] == 200, answer
    return answer[1]
truly = time.time(); time.sleep(1)
for id, node in ('1', 'n01'), ('2', 'n02'), ('late', 'n03'):
    ok(scheduler('/v1/jobs/start', dict(id=id, nodes=node))); time.sleep(1.5)
def date(): ok(scheduler('/v1/jobs/dates', {'from': iso(truly - 1), 'until': iso(time.time()), 'runs': [dict(id='late', nodes='n03', started=iso(truly))]})); time.sleep(2)
if os.environ.get('CONTROL'): date()
first = ok(reader('/v1/runs?limit=2'))
if not os.environ.get('CONTROL'): date()
listed = first['runs'] + ok(reader('/v1/runs?limit=2&after=' + urllib.parse.quote(first['next'])))['runs']
for r in listed: print(r['id'], r['started'], r['energy_j'])
assert len(ok(reader('/v1/runs'))['runs']) == 3
sys.exit(0 if sorted(r['id'] for r in listed) == ['1', '2', 'late'] else 1)
END
