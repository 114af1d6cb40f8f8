# A joined host on each Kubernetes node; see docs/deployment.md#hosts-that-join.
#   kubectl create configmap piton --from-file=ca.pem --from-literal=region-urls=https://region-1.example.com:7441
#   kubectl create secret generic piton-host --from-file=token
# A job's pod mounts the hostPath /run/piton, and sets PITON_URL=unix:///run/piton/host.sock.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: piton-host
spec:
  selector:
    matchLabels: {app: piton-host}
  template:
    metadata:
      labels: {app: piton-host}
    spec:
      # The mount helper identifies a job by its process.
      hostPID: true
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 45
      initContainers:
        - name: directories
          image: piton:0.8.0
          command: [install, -d, -o, "7440", /var/lib/piton/host, /run/piton]
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: data, mountPath: /var/lib/piton}
            - {name: socket, mountPath: /run/piton}
      containers:
        - name: host
          image: piton:0.8.0
          args:
            - serve
            - --join=$(REGION_URLS)
            - --ca-file=/etc/piton/config/ca.pem
            - --token-file=/etc/piton/secret/token
            - --data-directory=/var/lib/piton/host
            - --socket=/run/piton/host.sock
          env:
            - name: REGION_URLS
              valueFrom:
                configMapKeyRef: {name: piton, key: region-urls}
            - {name: PITON_JAVA_OPTIONS, value: -Xmx512m}
          resources:
            requests: {cpu: 500m, memory: 1Gi}
          readinessProbe:
            exec:
              command: [curl, -fsS, --unix-socket, /run/piton/host.sock, "http://localhost/healthz"]
            periodSeconds: 2
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/piton}
            - {name: socket, mountPath: /run/piton}
            - {name: config, mountPath: /etc/piton/config, readOnly: true}
            - {name: token, mountPath: /etc/piton/secret, readOnly: true}
        # Replacing the pod ends both containers, and so the mounts on its node: drain the node first.
        - name: mount-helper
          image: piton:0.8.0
          command: [/opt/piton/libexec/piton-mount-helper, /var/lib/piton/host]
          securityContext: {runAsUser: 0, privileged: true}
          volumeMounts:
            - {name: data, mountPath: /var/lib/piton}
      volumes:
        - name: data
          hostPath: {path: /var/lib/piton, type: DirectoryOrCreate}
        - name: socket
          hostPath: {path: /run/piton, type: DirectoryOrCreate}
        - name: config
          configMap: {name: piton}
        - name: token
          secret: {secretName: piton-host}
