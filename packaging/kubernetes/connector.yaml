# wattlease-kube, with the only rights that it needs. See docs/kubernetes.md.
apiVersion: v1
kind: Namespace
metadata:
  name: wattlease
  labels: {pod-security.kubernetes.io/enforce: restricted}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: wattlease-kube, namespace: wattlease}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: wattlease-kube}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
  # It lists Events only after a long outage, to learn of pods that came and went.
  - {apiGroups: [""], resources: [events], verbs: [create, list]}
  # Only to warn of a misspelt name in priorityclasses.yaml.
  - {apiGroups: [scheduling.k8s.io], resources: [priorityclasses], verbs: [list]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: wattlease-kube}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: wattlease-kube}
subjects: [{kind: ServiceAccount, name: wattlease-kube, namespace: wattlease}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: wattlease-kube, namespace: wattlease}
rules:
  # Kubernetes cannot limit a creation to one name.
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [create]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], resourceNames: [wattlease-kube], verbs: [get, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: wattlease-kube, namespace: wattlease}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: wattlease-kube}
subjects: [{kind: ServiceAccount, name: wattlease-kube, namespace: wattlease}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: wattlease-kube, namespace: wattlease}
spec:
  replicas: 2
  # A connector with a mistake in its files exits at once, so this stops a rollout before it has replaced both.
  minReadySeconds: 15
  selector:
    matchLabels: {app.kubernetes.io/name: wattlease-kube}
  template:
    metadata:
      labels: {app.kubernetes.io/name: wattlease-kube}
    spec:
      serviceAccountName: wattlease-kube
      priorityClassName: system-cluster-critical
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: wattlease-kube}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: connector
          image: wattlease
          command: [wattlease-kube, --cluster=/etc/wattlease, --namespace=wattlease]
          env:
            # A mounted Secret cannot belong to this user alone, as a token's file must.
            - name: WATTLEASE_TOKEN
              valueFrom: {secretKeyRef: {name: wattlease, key: token}}
            - {name: CACHE_DIRECTORY, value: /var/cache/wattlease}
          resources:
            requests: {cpu: 100m, memory: 200Mi}
            limits: {memory: 500Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cluster, mountPath: /etc/wattlease, readOnly: true}
            - {name: cache, mountPath: /var/cache/wattlease}
      volumes:
        - {name: cluster, configMap: {name: wattlease}}
        - {name: cache, emptyDir: {sizeLimit: 1Mi}}
