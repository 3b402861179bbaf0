apiVersion: v2
name: trunkline
description: One region of a Trunkline cluster.
version: 0.12.0
# From 1.35 a pod has its node's zone as a label.
kubeVersion: ">=1.35.0-0"
