# The guard and the agent, for nodes that cannot have the package. See docs/kubernetes.md.
# Neither has any right in Kubernetes. Copy the DaemonSet for each further type of node.
apiVersion: v1
kind: Namespace
metadata:
  name: wattlease-nodes
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: wattlease-node, namespace: wattlease-nodes}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: wattlease-node}
  template:
    metadata:
      labels: {app.kubernetes.io/name: wattlease-node}
    spec:
      nodeSelector: {wattlease/type: real}
      tolerations: [{operator: Exists}]
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      # Managers and roots call the agent at its node's own address.
      hostNetwork: true
      securityContext:
        runAsGroup: 65532 # through which the agent reaches the guard's socket
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: guard
          image: wattlease
          command: [wattlease-guard]
          # The mode, and then the flags that `wattlease device check` printed.
          args: [watch]
          env:
            # With these, NVIDIA's container runtime brings the driver's library. No GPU is taken from jobs.
            - {name: NVIDIA_VISIBLE_DEVICES, value: all}
            - {name: NVIDIA_DRIVER_CAPABILITIES, value: utility}
          resources:
            requests: {cpu: 50m, memory: 64Mi}
          securityContext:
            # Any other container has /sys read-only, its power limits hidden, and no /dev/kmsg.
            privileged: true
            runAsUser: 0
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: socket, mountPath: /run/wattlease-guard}
            - {name: originals, mountPath: /var/lib/wattlease-guard}
        - name: agent
          image: wattlease
          command: [wattlease, node, --expect-guard, --name=$(NODE_NAME)]
          env:
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - {name: GOMAXPROCS, value: "1"}
            - {name: CACHE_DIRECTORY, value: /var/cache/wattlease-node}
          resources:
            requests: {cpu: 20m, memory: 32Mi}
          securityContext:
            runAsNonRoot: true
            runAsUser: 65532
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: socket, mountPath: /run/wattlease-guard, readOnly: true}
            - {name: cluster, mountPath: /etc/wattlease, readOnly: true}
            - {name: devices, mountPath: /run/wattlease}
            - {name: cache, mountPath: /var/cache/wattlease-node}
      volumes:
        # A Secret would give every node the keys of all the others.
        - {name: cluster, hostPath: {path: /etc/wattlease, type: Directory}}
        - {name: socket, hostPath: {path: /run/wattlease-guard, type: DirectoryOrCreate}}
        - {name: originals, hostPath: {path: /var/lib/wattlease-guard, type: DirectoryOrCreate}}
        - {name: cache, hostPath: {path: /var/cache/wattlease-node, type: Directory}}
        - {name: devices, emptyDir: {medium: Memory}}
