# For the invitation link. It must pass TCP on, since relays end TLS themselves.
apiVersion: v1
kind: Service
metadata: {{ include "trunkline.metadata" . }}
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local # so that relays see which office a client is in
  selector: {{ include "trunkline.labels" . }}
  ports: [{name: https, port: 443, targetPort: https}]
---
# For joining. Founders find each other before any is ready.
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-peers, labels: {{ include "trunkline.labels" . }}}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "trunkline.labels" . }}
  ports: [{name: https, port: {{ .Values.ports.https }}}]
