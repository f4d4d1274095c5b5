# Three wrong bills after an outage of the Kubernetes connector

[The connector's entry](../../kubernetes.md) has the figures and the options.

| how it showed | cause | test |
|---|---|---|
| A neighbour paid for a pod that came and went unseen | The API server was not asked to replay what had been missed | `TestAPodThatComesAndGoesWhileNoConnectorRunsIsBilled` |
| Some bills were 1 to 2.6% off | A job that had gone on elsewhere kept its old nodes, if its dates came before its notice | `TestAJobThatWentOnElsewhereUnseenIsBilledThere` |
| A busy service had a gap of 1.3% | Time that can never be asked for again shared a slice with time that was counted again | `TestABusyServiceIsBilledRightThroughAnOutage` |
