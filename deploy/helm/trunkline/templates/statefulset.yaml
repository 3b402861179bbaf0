{{- $name := .Release.Name }}
{{- $ports := .Values.ports }}
{{- $public := required "set publicHost, like $(NODE_NAME).meet.example.com" .Values.publicHost }}
{{- if not (contains "$(" $public) }}
{{- fail "publicHost must differ for each relay: use $(POD_NAME), $(NODE_NAME) or $(HOST_IP)" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{ include "trunkline.metadata" . }}
spec: # the autoscaler sets replicas
  serviceName: {{ $name }}-peers
  podManagementPolicy: Parallel # no founder is ready alone
  selector: {matchLabels: {{ include "trunkline.labels" . }}}
  template:
    metadata:
      labels: {{ include "trunkline.labels" . }}
      annotations: {checksum/cluster: {{ include "trunkline.file" . | sha256sum | quote }}}
    spec:
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: {{ .Values.terminationGracePeriodSeconds }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway # or a dead zone would keep the others from growing
          labelSelector: {matchLabels: {{ include "trunkline.labels" . }}}
      securityContext: {fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: relay
          image: {{ required "set image" .Values.image | quote }}
          args:
            - relay
            - --config=/etc/trunkline/config/cluster.yaml
            - --data-dir=/var/lib/trunkline/data
            - --name=$(POD_NAME)
            - --region={{ .Values.region }}
            - --zone=$(ZONE)
            - --link-listen={{ .Values.listenHost }}:{{ $ports.link }}
            - --link-advertise=[{{ trimAll "[]" .Values.linkHost }}]:{{ $ports.link }}
            - --media-listen={{ .Values.listenHost }}:{{ $ports.media }}
            - --media-advertise={{ $public }}:{{ $ports.media }}
            - --http-listen={{ .Values.listenHost }}:{{ $ports.https }}
            - --http-url=https://{{ $public }}{{ if ne (int $ports.https) 443 }}:{{ $ports.https }}{{ end }}
            - --join=https://{{ $name }}-peers.{{ .Release.Namespace }}.svc:{{ $ports.https }}
            {{- range .Values.join }}
            - --join={{ . }}
            {{- else }}
            - --founders={{ $name }}-0,{{ $name }}-1,{{ $name }}-2
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports: # on the host's network these also keep relays to one a node
            - {name: link, containerPort: {{ $ports.link }}, protocol: UDP}
            - {name: media, containerPort: {{ $ports.media }}, protocol: UDP}
            - {name: https, containerPort: {{ $ports.https }}}
          livenessProbe: {httpGet: {scheme: HTTPS, port: https, path: /healthz}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {scheme: HTTPS, port: https, path: /readyz}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 2}
          lifecycle: {preStop: {sleep: {seconds: 5}}} # until the load balancer sends it nobody
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            {{- if lt (int $ports.https) 1024 }}
            runAsUser: 0 # Kubernetes gives no capability to other users
            capabilities: {drop: [ALL], add: [NET_BIND_SERVICE]}
            {{- else }}
            runAsNonRoot: true
            capabilities: {drop: [ALL]}
            {{- end }}
          volumeMounts:
            - {name: config, mountPath: /etc/trunkline/config}
            - {name: secrets, mountPath: /etc/trunkline/secrets}
            - {name: tls, mountPath: /etc/trunkline/tls}
            - {name: data, mountPath: /var/lib/trunkline}
      volumes:
        - {name: config, configMap: {name: {{ quote $name }}}}
        - {name: secrets, secret: {secretName: {{ quote .Values.secret }}, defaultMode: 0440}}
        - {name: tls, secret: {secretName: {{ quote .Values.tlsSecret }}, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote .Values.storage.size }}}}
