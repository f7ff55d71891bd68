/**
 * The nyala command: daemons, local clusters, loads, exports, backups and the SQL shell, with a package per
 * subcommand.
 */
package io.nyala.cli;
