{{- if not .Values.manualRollout }}
{{- $name := printf "readgate.%s.%s" .Release.Namespace .Release.Name -}}
# A rollout of parallel pods deletes the next one though an older one is down, and no disruption budget binds it. This does.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
  labels: {{ include "readgate.labels" . }}
spec:
  paramKind: {apiVersion: policy/v1, kind: PodDisruptionBudget}
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace | quote }}}
    objectSelector:
      matchLabels: {{ include "readgate.labels" . }}
  matchConditions:
    - name: by-the-controller
      expression: request.userInfo.username in ['system:serviceaccount:kube-system:statefulset-controller', 'system:kube-controller-manager']
    - name: of-a-ready-pod
      expression: oldObject.status.?conditions.orValue([]).exists(c, c.type == 'Ready' && c.status == 'True')
    # One deletion may be checked twice, and by the second time the budget may have missed that very pod.
    - name: not-begun
      expression: "!has(oldObject.metadata.deletionTimestamp)"
  validations:
    # A pod beyond those that are expected is being scaled away.
    - expression: params.status.disruptionsAllowed > 0 || int(oldObject.metadata.labels['apps.kubernetes.io/pod-index']) >= params.status.expectedPods
      message: another Readgate pod is down, so this one stays until that is ready
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
  labels: {{ include "readgate.labels" . }}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
  paramRef: {name: {{ .Release.Name }}, namespace: {{ .Release.Namespace | quote }}, parameterNotFoundAction: Deny}
{{- end }}
