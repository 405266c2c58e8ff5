/** SQL's types, casts and literals, as rewrites of the engine's expressions and stages. */
package io.varve.query.sql.expr;
