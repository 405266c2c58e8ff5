{{- define "varve.labels" -}}
app.kubernetes.io/name: varve
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* A role's StatefulSets, one for each zone, as JSON. Takes the root and the role's name. */}}
{{- define "varve.sets" -}}
{{- $root := index . 0 }}
{{- $role := index . 1 }}
{{- $zones := default (list "") $root.Values.zones }}
{{- $count := int (index $root.Values.roles $role).count }}
{{- $sets := list }}
{{- range $turn, $zone := $zones }}
{{- $name := compact (list $root.Release.Name $role (lower $zone)) | join "-" }}
{{- $pods := div (sub (add $count (len $zones)) (add $turn 1)) (len $zones) }}
{{- $sets = append $sets (dict "name" $name "zone" $zone "pods" $pods) }}
{{- end }}
{{- toJson $sets }}
{{- end }}

{{/* The file that every node is given. */}}
{{- define "varve.config" -}}
{{- $meta := dict }}
{{- range $set := include "varve.sets" (list . "meta") | fromJsonArray }}
{{- range $number := until (int $set.pods) }}
{{- $pod := printf "%s-%d" $set.name $number }}
{{- $host := printf "%s.%s-nodes.%s.svc.%s" $pod $.Release.Name $.Release.Namespace $.Values.clusterDomain }}
{{- $_ := set $meta $pod (printf "%s:%d" $host (int $.Values.port)) }}
{{- end }}
{{- end }}
{{- $settings := merge (dict "http.plain" (toString (not .Values.https))) .Values.settings }}
{{- $objects := required "Set objects to the cluster's object storage" .Values.objects }}
{{- toJson (dict "meta" $meta "objects" $objects "port" (int .Values.port) "secrets" "/etc/varve/secrets" "settings" $settings) }}
{{- end }}
