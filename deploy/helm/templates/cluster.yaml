apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "varve.labels" . | nindent 4 }}
data:
  node.json: {{ include "varve.config" . | quote }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "varve.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
automountServiceAccountToken: false
---
# Replicas must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "varve.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "varve.labels" . | nindent 4 }}
  ports:
    - {name: http, port: {{ .Values.port }}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "varve.labels" . | nindent 4 }}
spec:
  type: {{ .Values.serviceType }}
  selector: {{- include "varve.labels" . | nindent 4 }}
    app.kubernetes.io/component: router
  ports:
    - {name: http, port: {{ .Values.port }}}
    {{- $settings := merge (dict) (default (dict) .Values.roles.router.settings) .Values.settings }}
    {{- $postgres := int (get $settings "postgres.port" | default (ternary (add .Values.port 2) 0 .Values.https)) }}
    {{- if $postgres }}
    - {name: postgres, port: {{ .Values.postgresPort }}, targetPort: {{ $postgres }}}
    {{- end }}
