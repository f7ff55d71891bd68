"""Compares system.files with the files on the workers' disks."""

from __future__ import annotations

import zlib

import psycopg

from cluster import Cluster

REPLICA_COUNT = 3


def list_files(cluster: Cluster, worker_name: str) -> list[tuple[int, int, list[str]]]:
    """Returns the file id, the size in bytes and the replica set of each live file."""
    with cluster.open_connection(worker_name) as connection:
        return connection.execute("SELECT file_id, size_bytes, replicas FROM system.files").fetchall()


def format_file_name(file_id: int) -> str:
    return f"{file_id:016x}.parquet"


def find_replica_defects(cluster: Cluster) -> list[str]:
    """Describes each live file that lacks REPLICA_COUNT identical replicas on workers that have not been removed."""
    try:
        files = list_files(cluster, cluster.list_names("worker")[0])
    except psycopg.Error as error:
        return [f"system.files is unreadable: {error}"]
    defects = []
    for file_id, size_bytes, replica_names in files:
        checksums = {}
        for name in set(replica_names) & set(cluster.list_names("worker")):
            try:
                content = (cluster.get_replica_directory(name) / format_file_name(file_id)).read_bytes()
            except OSError:
                continue
            if len(content) == size_bytes:
                checksums[name] = zlib.crc32(content)
        if len(checksums) < min(REPLICA_COUNT, len(cluster.list_names("worker"))) or len(set(checksums.values())) > 1:
            defects.append(f"{format_file_name(file_id)} has replica set {replica_names} and checksums {checksums}")
    return defects


def list_underreplicated_files(cluster: Cluster) -> list[str]:
    worker_names = cluster.list_names("worker")
    files = list_files(cluster, worker_names[0])
    return [
        format_file_name(file_id) for file_id, _, names in files if len(names) < min(REPLICA_COUNT, len(worker_names))
    ]
