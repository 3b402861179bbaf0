apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{ include "trunkline.metadata" . }}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ include "trunkline.labels" . }}}
