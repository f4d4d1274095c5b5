#!/bin/bash
# A pod runs in a namespace of 53 characters. Kubernetes allows 63, and a job's user may have 64.
# Right: "A job's user is NAMESPACE@kubernetes" (docs/kubernetes.md), so `usage --by user` and `job list --user` have it, and its tenant can be given a token.
# Wrong: from 53 characters on the connector sends no user, and says nothing. All such tenants are billed as `(none)`, and no researcher's token can see their jobs.
# CONTROL=1 has 52 characters.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
up; play <<'END'
namespace = 'kubeflow-user-'.ljust(52 if CONTROL else 53, 'x'); plane(namespace); connector()
pod = Pod(namespace, 'train', 'n01', 8).start(); need(20, running, 'the job runs'); time.sleep(3); pod.end()
need(20, lambda: namespace in usage(), 'the job is billed')
print(wl('usage', '--by', 'user')); sys.exit(0 if namespace + '@kubernetes' in usage('--by', 'user') else 1)
END
