/** What an operator runs on metadata: restoring it from a backup, and checking it against files. */
package io.varve.meta.recovery;
