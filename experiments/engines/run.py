"""Usage: run.py BINARY DIRECTORY ENGINE PROCESS_COUNT STORE_COUNT MESSAGES_PER_SECOND BODY_BYTES GOMAXPROCS"""
import os, shutil, subprocess, sys, time

binary, directory, engine, process_count, store_count, rate, body_bytes, threads = sys.argv[1:]
SECONDS = 5
start = str(int(time.time() * 1000) + 3500)
processes = [
    subprocess.Popen(
        ["timeout", "40", binary, engine, f"{directory}/{index}", store_count, rate, body_bytes, start, str(SECONDS)],
        stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env={**os.environ, "GOMAXPROCS": threads})
    for index in range(int(process_count))]
rows = [list(map(int, process.communicate()[0].split())) for process in processes]
shutil.rmtree(directory)
writes, cpu, syncs, memory, written = (sum(row[column] for row in rows) for column in range(5))
latencies = sorted(value / 1e6 for row in rows for value in row[5:])
print(f"{engine:6} {writes / 2 / SECONDS:7.0f} messages/s {cpu / writes / 500:7.1f} us/message {syncs / SECONDS:6.0f} syncs/s",
      f"p50 {latencies[len(latencies) // 2]:6.1f} ms p99 {latencies[len(latencies) * 99 // 100]:6.1f} ms",
      f"{memory / len(rows) / 1024:5.1f} MiB {written / SECONDS / 1e6:5.0f} MB/s written, load {os.getloadavg()[0]:.0f}")
