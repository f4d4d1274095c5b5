#!/bin/bash
# An operator lowers the cap. Scripts then make 10,000 more changes and get 17,000 refusals, and the history keeps all of those.
# Right: `history --since` shows "all" entries since then, by its --help, or says that there are more. It is how an operator settles whether a change was saved.
# Wrong: it asks for 26,000 entries, though the history keeps up to 46,000, and exits 0 with no note. The lowering is not listed, though `--who` finds it.
# CONTROL=1 has 15,000 refusals.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/apilib.sh"
up; wl cap set 150kW --reason 'the utility asked' >/dev/null || unfit "the cap was not set"
api <<'END' || unfit "the changes were not made"
calls = [('/v1/jobs/end', dict(id=str(i), reason='announced by hand'), 200) for i in range(10000)] + [('/v1/jobs/priority', dict(id='gone', priority='high'), 404)] * (15000 if os.environ.get('CONTROL') else 17000)
secrets = [token(f'script{i}', 'operator') for i in range(8)]
def send(client, own):
    for path, body, wanted in own:
        while (status := client(path, body)[0]) == 429: pass
        if status != wanted: print(path, status); os._exit(2)
threads = [threading.Thread(target=send, args=(Client(secrets[i % 8]), calls[i::64])) for i in range(64)]
for t in threads: t.start()
for t in threads: t.join()
END
wl history --who admin | grep 'the utility asked' || unfit "the history has dropped the lowering"
wl history --since 1h --timeout 60s >"$D/listed" 2>"$D/notes" || unfit "the history was not read"
echo "--since lists $(($(wc -l <"$D/listed") - 1)) entries, with these notes: $(cat "$D/notes")"
grep -q 'the utility asked' "$D/listed" || [ -s "$D/notes" ]
