# How do people sign in without the roots depending on a provider?

## The problem

Each of 40 operators needed a token that an admin made and handed over, and that outlived their job unless somebody remembered it. Researchers had no role at all: a viewer sees everybody's jobs.
A provider solves both, but it is one more thing that can be down when the cap must be lowered.

Only the chosen design was built. The others were ruled out by reading the code, for the reasons given.

## What a session is

| Option | For | Against |
|---|---|---|
| The provider's ID token, on each call | No session of our own | Its life is the provider's choice, often minutes. Renewing it, or checking it on a restarted root, needs the provider |
| A token in the log for each sign-in | Revocation and recovery exist already | The list holds 1,000 and each change copies it. Each sign-in takes one of the history's 20,000 places, so 2,000 researchers would push every change out in 10 days |
| A service with an admin token that makes tokens | Nothing new in the roots | The same, and another daemon to keep up, which holds an admin's token |
| **A session that the roots sign** | A sign-in writes nothing. Any root checks it, in 12 µs on a busy machine | Ending one early needs a record |

The key comes from the roots' TLS key, not the secret for leases, which managers have too.

## Ending a session

A session carries the revision at which it began, and an *ending* in the state says whose sessions from before which revision are over. So no clock is involved, and the log orders a change and an ending as it does for a token.
A full list never drops an ending, which would bring a session back. It widens the oldest: to all of a person's sessions after 16, and to everybody's after 2,000. The first bound keeps one person who signs in and out all day from ending the sessions of others.
Sign-outs stay out of the history for the same reason.

The first plan had `logout` only delete a file. That leaves a copied session working, and an admin's revocation needed the list anyway.

A restore can lose an ending, so a session also carries the epoch. That costs everybody one sign-in, and spares `confirm` another list to check.

Sign-in waits for format 6. A root of 0.5.0 denies a change whose actor has no token, so it would disagree with a newer root about the same entry.

## Who talks to the provider

| Option | For | Against |
|---|---|---|
| The client, which then shows its ID token | The roots fetch only keys | The page's policy would have to admit the provider, and the provider the page's origin. A client secret would be on every laptop. A stolen ID token could be shown again |
| **The leader, for the client** | One path for the page and the CLI. No client ever sees an ID token, and none is accepted from one | Anybody can have a root call the provider |

So those calls have a rate and 5 s, and hold no lock or turn. With 80 of them stuck at a provider that hangs, a test lowers the cap as usual.
Nothing is cached: a step costs two to four requests, and in return no root has a provider's state to start with, refresh or hand over.

go-oidc does discovery, keys and verification. The two posts of the device flow are our own, since `oauth2` polls until the person approves, and starts the flow without the client's secret.
`oidc-provider` by default keeps the groups out of the ID token, so userinfo is asked when a claim is missing.

## Researchers

Filtering the usual answers would leak whatever is added to them later. So a read must be registered with a second function to be open to researchers, and that builds its answer from the user's own jobs.
Reading the usual answers showed what a filter on the job's owner would have let through:

| Answer | What it gave away |
|---|---|
| `why` | The jobs whose minimums come first; a job with a maximum on the same nodes; advice about other jobs |
| `job show` | Earlier runs of another user under the same id |
| "Not found" | The ids of an array's tasks, and of jobs with the same name |
| `usage` | Sums by account, and the machine's total |
| `/v1/revisions/N`, open to every role | The nodes that a change waits for |

A test asks 85 questions before and after other users' jobs start and end, and demands the same bytes.

The limits on calls assumed few tokens, of which two can use up a shared rate. Researchers are many, so they have a rate of their own, and count as one token for memory, connections and large answers.

## What is left

- A session keeps its role until it ends. Refreshing would need stored refresh tokens, and would end operators' sessions in an outage of the provider.
- A researcher has no usage by account, since the daily sums are not kept by user and account together.
- Only `oidc-provider` has been tried.
