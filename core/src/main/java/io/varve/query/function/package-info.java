/** The scalar functions of Druid's SQL dialect: their signatures and their code. */
package io.varve.query.function;
