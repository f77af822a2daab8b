# One region, "east", whose pods are the nodes east-1 to east-3. It needs Kubernetes 1.31. See docs/deployment.md.
# Each node stays on one machine, and uses its address, its disk and a directory in its memory.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: east}
spec:
  replicas: 3
  ordinals: {start: 1}
  serviceName: east
  # No node is ready before the others have started.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: &labels {app: tidemark, region: east}
  template:
    metadata: {labels: *labels}
    spec:
      hostNetwork: true
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext: {runAsUser: 10001, runAsGroup: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      initContainers:
        # The kubelet creates the directory for root, and fsGroup does not apply to a hostPath.
        - name: change-ack-markers-owner
          image: &image tidemark:0.6.0
          command: [chown, "10001:10001", /ack-markers]
          securityContext: {runAsUser: 0}
          volumeMounts: [{name: ack-markers, mountPath: /ack-markers}]
      containers:
        - name: node
          image: *image
          args: [node, --config, /etc/tidemark/cluster.yaml, --name, $(NODE_NAME), --data-dir, /var/lib/tidemark/data]
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: TIDEMARK_JAVA_OPTS, value: -Xmx4g}
          ports: [{name: http, containerPort: 9200}]
          resources:
            requests: {cpu: "4", memory: 12Gi}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          # It must not be a liveness probe: a node that waits for its peers, or copies replicas, is not ready.
          readinessProbe:
            httpGet: {path: /_ready, port: http, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          lifecycle:
            # The Service removes the pod meanwhile.
            preStop: {sleep: {seconds: 5}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: config, mountPath: /etc/tidemark, readOnly: true}
            - {name: ack-markers, mountPath: /dev/shm}
      volumes:
        # It must be on a tmpfs of the machine, so that it outlives the pod but not the boot. An emptyDir ends with the pod.
        - name: ack-markers
          hostPath: {path: /run/tidemark, type: DirectoryOrCreate}
        - name: config
          secret:
            secretName: tidemark-east
            defaultMode: 0440
            items:
              - {key: cluster.yaml, path: cluster.yaml}
              - {key: ca.crt, path: ca.crt}
              - {key: api-keys.txt, path: api-keys.txt}
              - {key: east-1.pem, path: nodes/east-1.pem}
              - {key: east-2.pem, path: nodes/east-2.pem}
              - {key: east-3.pem, path: nodes/east-3.pem}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: ""
        resources: {requests: {storage: 100Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: east}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidemark, region: east}
---
# Clients verify its name, so pass "--http-name east.default.svc" to "tidemark init".
apiVersion: v1
kind: Service
metadata: {name: east}
spec:
  selector: {app: tidemark, region: east}
  ports: [{name: http, port: 9200}]
---
# Each volume binds a node to the machine that has its "host" of cluster.yaml. Create the directory there.
apiVersion: v1
kind: PersistentVolume
metadata: {name: tidemark-east-1}
spec:
  claimRef: {namespace: default, name: data-east-1}
  accessModes: [ReadWriteOnce]
  capacity: {storage: 100Gi}
  local: {path: /var/lib/tidemark}
  nodeAffinity:
    required:
      nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [machine-1]}]}]
---
apiVersion: v1
kind: PersistentVolume
metadata: {name: tidemark-east-2}
spec:
  claimRef: {namespace: default, name: data-east-2}
  accessModes: [ReadWriteOnce]
  capacity: {storage: 100Gi}
  local: {path: /var/lib/tidemark}
  nodeAffinity:
    required:
      nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [machine-2]}]}]
---
apiVersion: v1
kind: PersistentVolume
metadata: {name: tidemark-east-3}
spec:
  claimRef: {namespace: default, name: data-east-3}
  accessModes: [ReadWriteOnce]
  capacity: {storage: 100Gi}
  local: {path: /var/lib/tidemark}
  nodeAffinity:
    required:
      nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [machine-3]}]}]
