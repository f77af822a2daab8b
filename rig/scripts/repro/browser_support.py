"""Drives the status page in Chromium over its debugging pipe. Chromium resolves no host name."""

import base64
import json
import os
import subprocess

from access_support import SecureClient


class Browser:
    def __init__(self, profile_directory: str) -> None:
        command_read, self.command_write = os.pipe()
        event_read, event_write = os.pipe()
        options = (
            "--headless --no-sandbox --disable-gpu --remote-debugging-pipe --ignore-certificate-errors"
            " --disable-background-networking --disable-component-update --no-first-run --no-proxy-server"
            f" --user-data-dir={profile_directory} '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1'"
        )
        self.process = subprocess.Popen(
            ["bash", "-c", f"exec chromium {options} about:blank 3<&0 4>&1 >/dev/null 2>&1"],
            stdin=command_read,
            stdout=event_write,
        )
        os.close(event_write)
        self.event_read, self.buffer, self.call_count, self.session_id = event_read, b"", 0, None
        self.exceptions: list[dict] = []

    def call_method(self, method: str, **parameters: object) -> dict:
        self.call_count += 1
        message = {"id": self.call_count, "method": method, "params": parameters}
        message.update({"sessionId": self.session_id} if self.session_id else {})
        os.write(self.command_write, json.dumps(message).encode() + b"\0")
        for _ in range(10_000):
            while b"\0" not in self.buffer:
                if not (chunk := os.read(self.event_read, 65_536)):
                    raise RuntimeError("Chromium closed its pipe")
                self.buffer += chunk
            text, self.buffer = self.buffer.split(b"\0", 1)
            event = json.loads(text)
            if event.get("method") == "Runtime.exceptionThrown":
                self.exceptions.append(event["params"])
            if event.get("id") == self.call_count:
                return event.get("result", event)
        raise RuntimeError(f"no response to {method}")

    def evaluate_expression(self, expression: str) -> object:
        return self.call_method("Runtime.evaluate", expression=expression, returnByValue=True)["result"].get("value")

    def open_status_page(self, client: SecureClient) -> None:
        target_id = self.call_method("Target.createTarget", url="about:blank")["targetId"]
        self.session_id = self.call_method("Target.attachToTarget", targetId=target_id, flatten=True)["sessionId"]
        self.call_method("Runtime.enable")
        self.call_method("Network.enable")
        credentials = base64.b64encode(f"x:{client.api_key}".encode()).decode()
        self.call_method("Network.setExtraHTTPHeaders", headers={"Authorization": f"Basic {credentials}"})
        self.call_method("Page.navigate", url=f"{client.url}/_ui")

    def submit_search(self, index: str, text: str) -> None:
        self.evaluate_expression(
            f"document.getElementById('index').value={json.dumps(index)};"
            f"document.getElementById('query').value={json.dumps(text)};"
            "document.getElementById('search').requestSubmit()"
        )

    def close_browser(self) -> None:
        self.process.terminate()
        self.process.wait(20)
