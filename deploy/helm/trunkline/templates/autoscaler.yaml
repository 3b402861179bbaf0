{{- if or (lt (int .Values.minRelays) 3) (gt (int .Values.maxRelays) 64) (gt (int .Values.minRelays) (int .Values.maxRelays)) }}
{{- fail "minRelays and maxRelays must be in order, from 3 to 64" }}
{{- end }}
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {{ include "trunkline.metadata" . }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ quote .Release.Name }}}
  minReplicas: {{ .Values.minRelays }}
  maxReplicas: {{ .Values.maxRelays }}
  metrics:
    - type: Pods
      pods:
        metric: {name: trunkline_load_ratio}
        target: {type: AverageValue, averageValue: {{ quote .Values.targetLoad }}}
  behavior:
    scaleDown: {stabilizationWindowSeconds: 900} # outlasts a meeting's break
