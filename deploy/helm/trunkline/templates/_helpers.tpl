{{- define "trunkline.labels" -}}
{app.kubernetes.io/name: trunkline, app.kubernetes.io/instance: {{ quote .Release.Name }}}
{{- end }}

{{- define "trunkline.metadata" -}}
{name: {{ quote .Release.Name }}, labels: {{ include "trunkline.labels" . }}}
{{- end }}

{{- define "trunkline.file" -}}
{{- $tls := dict "cert_file" "../tls/tls.crt" "key_file" "../tls/tls.key" }}
{{- dict "key_file" "../secrets/cluster.key" "defaults" (dict "http" (dict "tls" $tls)) | merge (deepCopy .Values.cluster) | toYaml }}
{{- end }}
