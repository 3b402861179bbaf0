apiVersion: v1
kind: ConfigMap
metadata: {{ include "trunkline.metadata" . }}
data:
  cluster.yaml: |
    {{- include "trunkline.file" . | nindent 4 }}
