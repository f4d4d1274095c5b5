apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
# Take nodes.yaml out if the nodes have the package. It starts nothing on a node that lacks its label.
resources: [connector.yaml, nodes.yaml]
images:
  - name: wattlease
    newName: registry.example/wattlease
    newTag: latest
